package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Report;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member's points can be spent in a cut at their home store, and meanwhile at every other store. */
class PointsTest {
    private static final long BALANCE = 20_000;

    private final ModelChain chain = new ModelChain(2);
    private final ModelStore home = chain.getStore(1);
    private final ModelStore other = chain.getStore(2);
    private final long account = Keys.ofAccount("42");

    PointsTest() {
        chain.importAccount(account, BALANCE, 1);
        chain.runUntilConverged();
    }

    @Test
    void theWholeBalanceIsBorrowedWithoutAnAnswerFromTheHomeStore() {
        assertThat(home.getSlice(account)).isEqualTo(BALANCE);

        assertThat(borrowWhileHomeIsSilent(BALANCE)).isEqualTo(BALANCE);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aRefundThatARecallLeftOnAnOverdrawnAccountIsRecalledAgain(boolean isRefundMergedFirst) {
        other.overdraw(account, 2 * BALANCE);
        chain.exchangeMessages(other);
        Directive recall = chain.createReply(home).getDirectivesList().getLast();
        assertThat(recall.getRecall().getQuantitiesList()).containsExactly(0L);
        Report.Builder report = home.createReport(0).toBuilder();
        KeySumsBuilder sums = new KeySumsBuilder();
        sums.addCredited(account, 30);
        sums.addRetained(account, 30);
        sums.addStandbyChange(account, 30);
        if (isRefundMergedFirst) {
            chain.mergeReport(report.setEndPosition(1).setSums(sums.build()).build());
            report.setStartPosition(1);
            sums = new KeySumsBuilder();
        }
        sums.addReleased(account, BALANCE);
        sums.addStandbyChange(account, -BALANCE);

        chain.mergeReport(report.setEndPosition(2)
                .setSums(sums.build())
                .setAppliedDirective(recall.getNumber())
                .build());

        assertThat(chain.createReply(home).getDirectivesList())
                .filteredOn(directive -> directive.getMergedPosition() == 2)
                .extracting(Directive::getRecall)
                .containsExactly(recall.getRecall());
    }

    @Test
    void theRestOfTheBalanceStaysInThePoolAfterARedemptionAtHome() {
        home.spendOrBorrow(account, 700);
        chain.runUntilConverged();

        assertThat(home.getSlice(account)).isEqualTo(BALANCE - 700);
        assertThat(borrowWhileHomeIsSilent(BALANCE - 700)).isEqualTo(BALANCE - 700);
    }

    @Test
    void aRedemptionDemotesThePointsOfASecondPrefetchOnlyAfterItsHold() {
        Borrow.Builder prefetch =
                Borrow.newBuilder().setKey(account).setQuantity(5_000).setIsPrefetch(true);
        for (int i = 0; i < 2; i++) {
            chain.mergeReport(home.createReport(Integer.MAX_VALUE).toBuilder()
                    .addBorrows(prefetch)
                    .build());
            home.applyReply(chain.createReply(home));
        }

        assertThat(home.spend(account, 700)).isTrue();
        chain.mergeReport(home.createReport(Integer.MAX_VALUE));
        assertThat(chain.createReply(home).getDirectivesList()).noneMatch(directive -> directive.hasDemotion());

        for (int i = 0; i < 15; i++) {
            chain.applyTick();
        }
        assertThat(chain.createReply(home).getDirectivesList()).anyMatch(directive -> directive.hasDemotion());
    }

    @ParameterizedTest
    @CsvSource({"0, 12", "300, 5", "4000, 42"})
    void aBorrowOfPointsThatASilentStorePrefetchedLastsAsLongAsItsSaleWaits(int timeoutMs, int expectedTickCount) {
        Borrow.Builder borrow = Borrow.newBuilder().setKey(account).setQuantity(BALANCE);
        chain.mergeReport(home.createReport(0).toBuilder().addBorrows(borrow).build());
        chain.mergeReport(other.createReport(0).toBuilder()
                .addBorrows(borrow.setTimeoutMs(timeoutMs))
                .build());

        int tickCount = 0;
        for (; tickCount < 100 && chain.createReply(other).getDirectivesCount() == 0; tickCount++) {
            chain.applyTick();
        }

        assertThat(tickCount).isEqualTo(expectedTickCount);
        assertThat(chain.createReply(other).getDirectives(0).hasDenial()).isTrue();
    }

    @Test
    void theDenialOfACoveredPrefetchStatesTheObtainablePoints() {
        Borrow.Builder prefetch =
                Borrow.newBuilder().setKey(account).setQuantity(5_000).setIsPrefetch(true);
        for (int i = 0; i < 2; i++) {
            chain.mergeReport(
                    home.createReport(0).toBuilder().addBorrows(prefetch).build());
            home.applyReply(chain.createReply(home));
        }

        assertThat(home.getExclusive(account)).isEqualTo(5_000);
        assertThat(home.denials).containsEntry(account, BALANCE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pointsThatNoSaleRedeemsReturnToThePool(boolean isCutAtExpiry) {
        chain.borrowWithoutSale(other, account, BALANCE);
        other.applyReply(chain.createReply(other));
        chain.exchangeMessages(other);
        assertThat(other.getExclusive(account)).isEqualTo(BALANCE);

        if (isCutAtExpiry) {
            chain.cutStore(other);
        }
        chain.runUntilIdle();
        chain.healStore(other);

        assertThat(other.getExclusive(account)).isZero();
        assertThat(home.getSlice(account) + other.getSlice(account)).isEqualTo(BALANCE);
    }

    @Test
    void aHomeStoreThatIsCutOffDuringTheImportGetsItsSliceAfterTheHeal() {
        long importedAccount = Keys.ofAccount("43");
        chain.cutStore(home);
        chain.importAccount(importedAccount, 5_000, 1);

        chain.healStore(home);

        assertThat(home.getSlice(importedAccount)).isEqualTo(5_000);
    }

    @Test
    void aRepairedHomeStoreGetsItsSliceAgain() {
        chain.repairStore(home);
        chain.runUntilIdle();

        assertThat(home.getSlice(account)).isEqualTo(BALANCE);
    }

    /** Returns the points that the shard grants in its first reply. */
    private long borrowWhileHomeIsSilent(long points) {
        other.spendOrBorrow(account, points);
        chain.mergeReport(other.createReport(0));
        return chain.createReply(other).getDirectivesList().stream()
                .flatMap(directive -> directive.getGrant().getQuantitiesList().stream())
                .reduce(0L, Long::sum);
    }
}
