package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.hub.wire.RetireStore;
import com.valmere.escrow.hub.wire.SessionEpoch;
import com.valmere.escrow.protocol.KeyRangeSums;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Decision;
import com.valmere.escrow.protocol.wire.Report;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Merging, the fence, intents and retirement. */
class SessionTest {
    private static final long ACCOUNT = Keys.ofAccount("007");

    private final ModelChain chain = new ModelChain(2);
    private final ModelStore store = chain.getStore(1);
    private final long key = chain.addEvenlySplitItem(20);

    @Test
    void aReportThatIsDeliveredTwiceIsMergedOnce() {
        chain.importAccount(ACCOUNT, 100, 0);
        store.credit(ACCOUNT, 5, false);
        Report report = store.createReport(Integer.MAX_VALUE);

        chain.mergeReport(report);
        chain.mergeReport(report);

        assertThat(chain.getBalance(ACCOUNT).getBalance()).isEqualTo(105);
    }

    @Test
    void partialReportsSurviveAnEpochAndAreMergedWhole() {
        chain.cutStore(store);
        store.spend(key, 1);
        store.spend(key, 2);
        store.beginRecovery();
        chain.mergeReport(store.createReport(1));
        store.applyReply(chain.createReply(store));
        assertThat(chain.getItem(key).getSold()).isZero();
        store.expireLease();

        assertThat(store.createReport(1).getStartPosition()).isEqualTo(1);
        chain.healStore(store);

        assertThat(chain.getItem(key).getSold()).isEqualTo(3);
    }

    @Test
    void fragmentsAreMergedOnceAndNeverMixedWithThoseOfAnotherSplit() {
        KeySumsBuilder sums = new KeySumsBuilder();
        LongStream.range(0, 6).forEach(offset -> sums.addCredited(ACCOUNT + offset, 10));
        Report complete = store.createReport(Integer.MAX_VALUE);
        long endPosition = complete.getEndPosition() + 6;
        Report header = complete.toBuilder().setEndPosition(endPosition).build();
        List<Report> halves = KeyRangeSums.EMPTY.add(sums.build(), 3).createReports(header);
        List<Report> thirds = KeyRangeSums.EMPTY.add(sums.build(), 2).createReports(header);

        Stream.of(
                        halves.get(0),
                        thirds.get(1),
                        thirds.get(0),
                        halves.get(1),
                        thirds.get(2),
                        thirds.get(1),
                        thirds.get(0))
                .forEach(chain::mergeReport);
        assertThat(chain.createReply(store).getCursor()).isEqualTo(complete.getStartPosition());
        chain.mergeReport(thirds.get(2));
        chain.mergeReport(header.toBuilder().setStartPosition(endPosition).build());

        assertThat(LongStream.range(0, 6)
                        .map(offset -> chain.getBalance(ACCOUNT + offset).getBalance()))
                .containsOnly(10L);
    }

    @Test
    void aBlockSendsOnlyItsOwnKey() {
        long laterKey = chain.importItem(10);
        for (long blockedKey : List.of(key, laterKey)) {
            chain.runUntilConverged();
            chain.apply(LedgerCommand.newBuilder()
                    .setPutItem(
                            PutItem.newBuilder().setSku("item-" + blockedKey).setBlocked(true)));
        }

        assertThat(chain.createReply(store).getDirectivesList())
                .flatExtracting(directive -> directive.getBlock().getKeysList())
                .containsExactly(laterKey);
        chain.runUntilConverged();
        assertThat(store.blockedKeys).containsExactly(key, laterKey);
    }

    @Test
    void theFenceCancelsGrantsThatNeverArrived() {
        long lateKey = chain.importItem(1_000);
        chain.adjustStock(key, 500, "delivery");
        chain.cutStore(store);

        chain.healStore(store);

        // The store is topped up to its target, which is less than the share that the other store received in time.
        long target = 30;
        assertThat(store.getSlice(key))
                .isEqualTo(target)
                .isLessThan(chain.getStore(2).getSlice(key));
        assertThat(chain.getItem(key).getHeld())
                .isEqualTo(target + chain.getStore(2).getSlice(key));
        assertThat(store.getSlice(lateKey)).isEqualTo(485);
        assertThat(chain.getItem(lateKey).getHeld()).isEqualTo(970);
    }

    @Test
    void aRefillThatTheFenceCancelsIsGrantedAgainOnce() {
        long emptiedKey = chain.importItem(0);
        chain.adjustStock(emptiedKey, 1_000, "launch");
        chain.runUntilConverged();
        store.spend(emptiedKey, store.getSlice(emptiedKey));
        chain.mergeReport(store.createReport(Integer.MAX_VALUE));
        long held = chain.getItem(emptiedKey).getHeld();
        chain.cutStore(store);
        assertThat(store.getSlice(emptiedKey)).isZero();

        chain.healStore(store);

        assertThat(store.getSlice(emptiedKey))
                .isPositive()
                .isEqualTo(held - chain.getStore(2).getSlice(emptiedKey));
        assertThat(chain.getItem(emptiedKey).getHeld()).isEqualTo(held);
    }

    @Test
    void aRefillOfImportedStockThatTheFenceCancelsIsNotHeldTwice() {
        long emptiedKey = chain.importItem(1_000);
        chain.runUntilConverged();
        store.spend(emptiedKey, store.getSlice(emptiedKey));
        chain.mergeReport(store.createReport(Integer.MAX_VALUE));
        assertThat(chain.getItem(emptiedKey).getHeld()).isEqualTo(485 + 30);
        chain.cutStore(store);
        assertThat(store.getSlice(emptiedKey)).isZero();

        chain.healStore(store);

        // The rebalancer has moved both slices to their demand-weighted targets.
        assertThat(store.getSlice(emptiedKey)).isEqualTo(414);
        assertThat(chain.getStore(2).getSlice(emptiedKey)).isEqualTo(84);
        assertThat(chain.getItem(emptiedKey).getHeld()).isEqualTo(414 + 84);
    }

    @Test
    void pointsOfAnUnknownAccountAreParkedUntilItSignsUp() {
        LedgerQuery listParked = LedgerQuery.newBuilder()
                .setListParkedAccounts(ModelChain.FIRST_PAGE)
                .build();
        store.credit(ACCOUNT, 40, false);
        assertThat(chain.sellUnits(store, ACCOUNT, 40)).isFalse();
        assertThat(chain.ledger.query(listParked).getBalancesList()).hasSize(1);

        store.logIntent(ACCOUNT, 0);

        assertThat(chain.sellUnits(store, ACCOUNT, 40)).isTrue();
        assertThat(chain.ledger.query(listParked).getBalancesList()).isEmpty();
    }

    @Test
    void onlyOneOfTwoRacingSignupsIsAccepted() {
        chain.stores.forEach(each -> each.logIntent(ACCOUNT, 0));
        chain.runUntilConverged();

        assertThat(store.decisions).containsExactly(Decision.Result.RESULT_ACCEPTED);
        assertThat(chain.getStore(2).decisions).containsExactly(Decision.Result.RESULT_ALREADY_EXISTS);
    }

    @Test
    void onlyItsOwnStoreRepeatsTheIssueOfACardAndOnlyUntilItIsUsed() {
        long cardKey = Keys.ofGiftCard(7);
        for (ModelStore issuer : List.of(store, store, chain.getStore(2))) {
            issuer.logIntent(cardKey, 100);
            chain.runUntilConverged();
        }
        assertThat(chain.sellUnits(store, cardKey, 30)).isTrue();
        chain.runUntilConverged();

        store.logIntent(cardKey, 100);
        chain.runUntilConverged();

        assertThat(store.decisions)
                .containsExactly(
                        Decision.Result.RESULT_ACCEPTED,
                        Decision.Result.RESULT_ACCEPTED,
                        Decision.Result.RESULT_ALREADY_EXISTS);
        assertThat(chain.getStore(2).decisions).containsExactly(Decision.Result.RESULT_ALREADY_EXISTS);
        assertThat(chain.getBalance(cardKey).getBalance()).isEqualTo(70);
    }

    @Test
    void aLostDecisionIsSentAgainAndAnUnsentIntentExpires() {
        store.logIntent(ACCOUNT, 0);
        chain.mergeReport(store.createReport(Integer.MAX_VALUE));
        store.logIntent(Keys.ofAccount("8"), 0);
        chain.cutStore(store);

        chain.healStore(store);

        assertThat(store.decisions).containsExactly(Decision.Result.RESULT_ACCEPTED, Decision.Result.RESULT_EXPIRED);
    }

    @Test
    void importingARowAgainAddsNothing() {
        chain.importAccount(ACCOUNT, 100, 1);

        assertThat(chain.importAccount(ACCOUNT, 100, 1).getSkippedCount()).isEqualTo(1);
        assertThat(chain.getBalance(ACCOUNT).getBalance()).isEqualTo(100);
    }

    @Test
    void aReportWithAnUnknownItemChangesNothing() {
        store.spend(key, 1);
        store.credit(99, 1, true);

        assertThat(chain.mergeReport(store.createReport(Integer.MAX_VALUE)).getStatus())
                .isEqualTo(Status.STATUS_CONFLICT);
        assertThat(chain.getItem(key).getSold()).isZero();
    }

    @Test
    void aRetiredStoreReturnsItsSlices() {
        retireStore(false);
        chain.runUntilConverged();

        assertThat(chain.ledger.getSession(1).getIsRetired()).isTrue();
        assertThat(chain.getItem(key).getHeld()).isEqualTo(10);
    }

    @Test
    void salesOfAStoreThatWasRetiredByForceAreStillMergedAndCompensated() {
        chain.cutStore(store);
        store.spend(key, 4);
        retireStore(true);
        assertThat(chain.sellUnits(chain.getStore(2), key, 20)).isTrue();

        chain.healStore(store);

        assertThat(chain.getItem(key).getCompensated()).isEqualTo(4);
    }

    @Test
    void storeThatWasRetiredByForceAfterAFenceAwaitsItsFinalReport() {
        chain.cutStore(store);
        chain.apply(LedgerCommand.newBuilder()
                .setFenceStore(SessionEpoch.newBuilder()
                        .setStore(1)
                        .setEpoch(Generations.createNextRestartPoint(0, 0).getEpoch())));

        retireStore(true);

        assertThat(awaitsFinalReport()).isTrue();
    }

    @Test
    void forcedRetirementAwaitsTheFinalReportUntilTheStoreAcknowledgesIt() {
        chain.cutStore(store);
        retireStore(true);
        store.beginRecovery();
        chain.mergeReport(store.createReport(Integer.MAX_VALUE));

        assertThat(awaitsFinalReport()).isTrue();

        chain.cutStore(store);
        chain.healStore(store);

        assertThat(awaitsFinalReport()).isFalse();

        chain.cutStore(store);
        store.beginRecovery();
        chain.mergeReport(store.createReport(Integer.MAX_VALUE));

        assertThat(awaitsFinalReport()).isFalse();
    }

    @Test
    void overrunOfARetiredStoreIsCompensatedAlthoughItReportedADelivery() {
        chain.setOversellLimit(key, 100);
        chain.cutStore(store);
        store.credit(key, 5, true);
        retireStore(true);
        assertThat(chain.sellUnits(chain.getStore(2), key, 20)).isTrue();
        store.beginRecovery();
        chain.mergeReport(store.createReport(Integer.MAX_VALUE));
        assertThat(chain.sellUnits(chain.getStore(2), key, 5)).isTrue();
        assertThat(store.spend(key, 2)).isTrue();

        chain.healStore(store);

        assertThat(chain.getItem(key).getCompensated()).isEqualTo(2);
    }

    private boolean awaitsFinalReport() {
        return chain.ledger
                .query(LedgerQuery.newBuilder()
                        .setListSessions(ModelChain.FIRST_PAGE)
                        .build())
                .getSessions(0)
                .getAwaitsFinalReport();
    }

    private void retireStore(boolean isForced) {
        chain.apply(LedgerCommand.newBuilder()
                .setRetireStore(RetireStore.newBuilder().setStore(1).setIsForced(isForced)));
    }
}
