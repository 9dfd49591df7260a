package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.ImportItems;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.OpenStore;
import com.valmere.escrow.hub.wire.Unit;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.ResetRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A shard returns to a state that lacks outputs which stores have received. */
class LossyRestoreTest extends RestoreFixture {
    private static final long ACCOUNT = Keys.ofAccount("7");
    private static final long CARD = Keys.ofGiftCard(7);

    @BeforeEach
    void backUpAndDisableTheBackup() throws IOException {
        importItem(300);
        configureBackup(BackupConfiguration.Mode.MODE_DISABLED);
        backUp();
    }

    @Test
    void resetBringsBackItemsBlocksAndAcceptedIntents() throws IOException {
        long item = chain.addDeliveredItem(40);
        first.logIntent(CARD, 500);
        chain.runUntilConverged();
        assertThat(chain.sellUnits(first, CARD, 100)).isTrue();
        chain.setBlocked(item, true);
        chain.runUntilConverged();
        restoreBackup(false);
        assertThat(chain.createReply(first).getResetRequest())
                .isEqualTo(ResetRequest.newBuilder()
                        .setIsLossy(true)
                        .setCatalogSize(1)
                        .build());

        for (ModelStore store : chain.stores) {
            Report.Builder reset = createReset(store).toBuilder();
            reset.getResetBuilder().getCatalogPageBuilder().setFirstIndex(1).addSkus("item-1");
            if (store.equals(first)) {
                reset.getResetBuilder().addAcceptedIntentsBuilder().setKey(CARD).setAmount(500);
            }
            assertThat(chain.mergeReport(reset.build()).getStatus()).isEqualTo(Status.STATUS_OK);
        }
        chain.runUntilIdle();

        assertThat(chain.getItem(item).getBalance()).isEqualTo(40);
        assertThat(chain.getItem(item).getBlocked()).isTrue();
        assertThat(chain.getBalance(CARD).getBalance()).isEqualTo(400);
        assertThat(chain.getBalance(CARD).getIsParked()).isFalse();
        assertItemMatchesStores(item);
    }

    @Test
    void heldAcceptanceOfAPendingIssueIsNotOvertakenByItsExpiry() throws IOException {
        configureBackup(BackupConfiguration.Mode.MODE_ENABLED);
        backUp();
        first.logIntent(CARD, 500);
        restoreBackup(true);
        Report.Builder reset = createReset(first).toBuilder();
        reset.getResetBuilder()
                .addPendingIssuesBuilder()
                .setPosition(first.getPosition())
                .setKey(CARD)
                .setAmount(500);
        assertThat(chain.mergeReport(reset.build()).getStatus()).isEqualTo(Status.STATUS_OK);
        chain.runUntilConverged();
        assertThat(first.decisions).isEmpty();

        backUp();
        chain.runUntilConverged();

        assertThat(first.decisions).containsExactly(Decision.Result.RESULT_ACCEPTED);
        assertThat(chain.getBalance(CARD).getBalance()).isEqualTo(500);
    }

    @Test
    void recreatedItemTakesItsProductRowAfterItsSales() throws IOException {
        LedgerCommand.Builder command = LedgerCommand.newBuilder()
                .setImportItems(ImportItems.newBuilder()
                        .addRows(ImportItems.Row.newBuilder()
                                .setSku("item-1")
                                .setUnit(Unit.UNIT_GRAM)
                                .setStock(9_000)));
        chain.apply(command);
        chain.runUntilConverged();
        assertThat(chain.sellUnits(first, 1, 250)).isTrue();
        restoreBackup(true);
        Report.Builder reset = createReset(first).toBuilder();
        reset.getResetBuilder().getCatalogPageBuilder().setFirstIndex(1).addSkus("item-1");
        chain.mergeReport(reset.build());
        chain.runUntilConverged();

        chain.apply(command);
        finishRestore();
        chain.runUntilIdle();

        assertThat(chain.getItem(1).getBalance()).isEqualTo(8_750);
        assertThat(chain.getItem(1).getUnit()).isEqualTo(Unit.UNIT_GRAM);
        assertThat(chain.getCompensations()).isEmpty();
    }

    @Test
    void catalogThatContradictsTheShardsIsRefused() throws IOException {
        restoreBackup(true);
        for (List<String> skus :
                List.of(List.of("tea"), List.of("item-0", "tea", "tea"), List.of("item-0", "item-0"))) {
            Report.Builder reset = createReset(first).toBuilder();
            reset.getResetBuilder().getCatalogPageBuilder().addAllSkus(skus);

            assertThat(chain.mergeReport(reset.build()).getStatus()).isEqualTo(Status.STATUS_CONFLICT);
        }
        assertThat(ledger.getItemCount()).isOne();
    }

    @Test
    void newItemsAndSignupsWaitForEveryStore() throws IOException {
        restoreBackup(true);
        chain.dropTraffic(third);
        chain.runUntilConverged();
        first.logIntent(ACCOUNT, 0);
        chain.runUntilConverged();

        assertThat(putItem("tea").getDetail()).contains("store 3");
        assertThat(finishRestore().getStatus()).isEqualTo(Status.STATUS_CONFLICT);
        assertThat(putItem("item-0").getStatus()).isEqualTo(Status.STATUS_OK);

        chain.healStore(third);
        first.logIntent(ACCOUNT, 0);
        chain.runUntilConverged();

        assertThat(putItem("tea").getStatus()).isEqualTo(Status.STATUS_CREATED);
        assertThat(first.decisions).containsExactly(Decision.Result.RESULT_EXPIRED, Decision.Result.RESULT_ACCEPTED);
    }

    @ParameterizedTest
    @CsvSource({"100, 0", "0, 1"})
    void claimsWaitUntilTheOperatorFinishesTheRestore(long repeatedQuantity, int expectedCompensationCount)
            throws IOException {
        chain.adjustStock(0, 100, "lost");
        assertThat(chain.sellUnits(first, 0, 350)).isTrue();
        restoreBackup(true);
        chain.runUntilConverged();
        assertThat(chain.getCompensations()).isEmpty();
        assertThat(getBackupView().getAwaitsFinishRestore()).isTrue();

        if (repeatedQuantity > 0) {
            chain.adjustStock(0, repeatedQuantity, "lost");
        }
        addReplicaFromSnapshot();
        assertThat(finishRestore().getStatus()).isEqualTo(Status.STATUS_OK);
        chain.runUntilConverged();

        assertThat(chain.getCompensations()).hasSize(expectedCompensationCount);
        assertThat(getBackupView().getAwaitsFinishRestore()).isFalse();
    }

    @Test
    void storeThatIsOpenedAgainMustReset() throws IOException {
        restoreBackup(true);
        chain.runUntilConverged();
        chain.apply(
                LedgerCommand.newBuilder().setOpenStore(OpenStore.newBuilder().setStore(4)));

        assertThat(getBackupView().getStoresAwaitingResetList()).containsExactly(4);
    }

    @Test
    void unfinishedLossyRestoreMakesTheNextRestoreLossy() throws IOException {
        restoreBackup(true);
        configureBackup(BackupConfiguration.Mode.MODE_ENABLED);
        backUp();
        restoreBackup(false);
        assertThat(putItem("tea").getStatus()).isEqualTo(Status.STATUS_CONFLICT);

        chain.runUntilConverged();
        finishRestore();
        backUp();
        restoreBackup(false);
        chain.mergeReport(createReset(first));
        assertThat(putItem("tea").getStatus()).isEqualTo(Status.STATUS_PENDING);
    }

    @Test
    void feedEntriesGetOtherIdsThanThoseOfTheLostLedger() throws IOException {
        chain.adjustStock(0, 1, "lost");
        List<FeedEntry> lostFeed = listFeedAfter(0);
        restoreBackup(true);
        chain.adjustStock(0, 2, "new");

        assertThat(listFeedAfter(lostFeed.getLast().getId()))
                .map(entry -> entry.getAdjustment().getIdempotencyKey())
                .containsExactly("new");
    }

    private List<FeedEntry> listFeedAfter(long id) {
        return ledger.query(LedgerQuery.newBuilder()
                        .setListFeed(ModelChain.FIRST_PAGE.toBuilder().setAfter(id))
                        .build())
                .getFeedEntriesList();
    }
}
