package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.KeyList;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.store.wire.DirectiveBatch;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.Progress;
import com.valmere.escrow.store.wire.Refusal;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreStateMachineTest {
    private static final long ACCOUNT = Keys.ofAccount("42");
    private static final long ALLOWANCE = 500;

    private final MachineFixture store = new MachineFixture();

    @BeforeEach
    void beginEpoch() {
        store.changeMode(Mode.RECOVERY);
        store.applyDirective(
                Directive.newBuilder().setCatalogPage(CatalogPage.newBuilder().addSkus("milk")));
    }

    @Test
    void aDirectiveAppliesOnceInOrderAndInItsOwnEpoch() {
        store.applyDirective(1, createGrant(0, 1).setNumber(3));
        store.applyDirective(1, createGrant(0, 10).setNumber(2));
        store.applyDirective(1, createGrant(0, 10).setNumber(2));
        store.changeMode(Mode.PARTITIONED);
        store.applyDirective(1, createGrant(0, 100).setNumber(3));
        store.changeMode(Mode.RECOVERY);
        store.applyDirective(1, createGrant(0, 1_000).setNumber(3));
        store.applyDirective(2, createGrant(0, 10_000).setNumber(3));

        assertThat(store.getState().getSlices().getSlice(0)).isEqualTo(10_010);
    }

    @Test
    void aPendingBlockAppliesToKnownItemsAndNeverUndoesALaterUnblock() {
        KeyList keys = KeyList.newBuilder().addKeys(0).addKeys(1).build();
        StoreCommand.Builder pendingBlock = StoreCommand.newBuilder()
                .setDirectives(DirectiveBatch.newBuilder()
                        .setShard(1)
                        .setEpoch(1)
                        .setPendingBlock(Directive.newBuilder().setNumber(2).setBlock(keys)));

        store.applyCommand(pendingBlock);
        assertThat(store.getState().getSession(1).streamBlockedKeys()).containsExactly(0L);

        store.applyDirective(Directive.newBuilder().setBlock(keys));
        store.applyDirective(Directive.newBuilder().setUnblock(keys));
        store.applyCommand(pendingBlock);
        assertThat(store.getState().getSession(1).streamBlockedKeys()).isEmpty();
    }

    @Test
    void theVersionOfAPendingBlockReplacesTheEarlierOneAndSurvivesASnapshot() {
        KeyList keys = KeyList.newBuilder().addKeys(0).build();
        store.applyDirective(Directive.newBuilder().setBlock(keys).setBlockStamp(5));
        store.applyCommand(StoreCommand.newBuilder()
                .setDirectives(DirectiveBatch.newBuilder()
                        .setShard(1)
                        .setEpoch(1)
                        .setPendingBlock(Directive.newBuilder()
                                .setNumber(4)
                                .setBlock(keys)
                                .setBlockStamp(9))));

        Session restored =
                new Session(store.getState().getSession(1).captureSnapshot().get());

        assertThat(restored.listBlocks())
                .map(block -> block.getVersion().getStamp())
                .containsExactly(9L);
    }

    @Test
    void equalReleasesOfTwoCopiesOfAStoreHaveDifferentFingerprints() throws IOException {
        MachineFixture copy = new MachineFixture();
        copy.wallTimeMs++;
        copy.changeMode(Mode.RECOVERY);

        for (MachineFixture machine : List.of(store, copy)) {
            machine.applyDirective(createGrant(ACCOUNT, 10));
            machine.applyDirective(Directive.newBuilder()
                    .setRecall(KeyQuantities.newBuilder().addKeys(ACCOUNT).addQuantities(0)));
        }

        assertThat(copy.getState()
                        .getLog()
                        .createReader()
                        .readStamp(1)
                        .orElseThrow()
                        .getFingerprint())
                .isNotIn(
                        0,
                        store.getState()
                                .getLog()
                                .createReader()
                                .readStamp(1)
                                .orElseThrow()
                                .getFingerprint());
    }

    @Test
    void anOpenSnapshotDoesNotSeeLaterCommands() throws IOException {
        store.applyDirective(createGrant(0, 10));
        store.applyDirective(createGrant(ACCOUNT, 120));
        ByteString expected = writeSnapshot(store.machine.captureSnapshot());
        Snapshot snapshot = store.machine.captureSnapshot();

        store.applyDirective(createGrant(0, 10));
        store.applyDirective(
                Directive.newBuilder().setSoldOut(KeyList.newBuilder().addKeys(0)));
        store.applyDirective(
                Directive.newBuilder().setBlockedItems(KeyList.newBuilder().addKeys(0)));
        redeemPoints(100, 1);
        recordProgress(20, 0);

        assertThat(writeSnapshot(snapshot)).isEqualTo(expected);
    }

    @Test
    void aPartitionedSessionCannotSkipRecovery() {
        store.changeMode(Mode.PARTITIONED);
        store.changeMode(Mode.CONNECTED);

        assertThat(store.getState().getMode()).isEqualTo(Mode.PARTITIONED);
    }

    @Test
    void theAllowanceCountsOnlyInACutAndWhatExceedsTheSliceIsOverdraft() {
        store.applyDirective(createGrant(ACCOUNT, 120));
        assertThat(redeemPoints(200, 1)).isInstanceOf(Result.NeedsBorrow.class);
        store.changeMode(Mode.PARTITIONED);

        assertThat(getOutcome(redeemPoints(200, 1)).getOverdraft()).isEqualTo(80);
        assertThat(getOutcome(redeemPoints(301, 1)).getRefusal().getShortages(0).getAvailable())
                .isEqualTo(300);
    }

    @Test
    void aFlapDoesNotRenewTheAllowanceUntilTheTableReflectsTheSpending() {
        store.changeMode(Mode.PARTITIONED);
        redeemPoints(ALLOWANCE, 1);
        store.changeMode(Mode.RECOVERY);
        store.changeMode(Mode.PARTITIONED);
        assertThat(getRemainingPoints(100)).as("not merged").isZero();

        recordProgress(20, 0);
        assertThat(getRemainingPoints(19)).as("merged after this directory").isZero();
        assertThat(getRemainingPoints(20)).isEqualTo(ALLOWANCE);

        recordProgress(30, 25);
        assertThat(getRemainingPoints(19)).as("a new leader's older directory").isZero();
        assertThat(getRemainingPoints(20)).isEqualTo(ALLOWANCE);
    }

    @Test
    void aVoidRestoresTheAllowanceButNotAsASlice() {
        store.changeMode(Mode.PARTITIONED);
        redeemPoints(200, 1);

        store.applyOperation(new Operation.VoidSale(new Identity("7", 1)));

        assertThat(getRemainingPoints(1)).isEqualTo(ALLOWANCE);
        assertThat(store.getState().getSlices().getSlice(ACCOUNT)).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 120, 400, ALLOWANCE, 900})
    void repeatedVoidsInACutRestoreARedemptionOnce(long slice) {
        store.applyDirective(createGrant(ACCOUNT, slice));
        store.changeMode(Mode.PARTITIONED);
        long limit = Math.max(slice, ALLOWANCE);
        redeemPoints(200, 1);
        redeemPoints(limit - 200, 1);

        for (long sequence : List.of(1, 1, 2, 2)) {
            store.applyOperation(new Operation.VoidSale(new Identity("7", sequence)));
        }

        assertThat(getOutcome(redeemPoints(limit, 1)).hasRefusal()).isFalse();
        assertThat(getOutcome(redeemPoints(1, 1)).hasRefusal()).isTrue();
    }

    @Test
    void aRedemptionThatTheTableReflectsDoesNotCountAgainWithALaterOne() throws IOException {
        store.changeMode(Mode.PARTITIONED);
        redeemPoints(400, 1);
        recordProgress(20, 0);
        redeemPoints(100, 20);
        recordProgress(30, 0);

        ByteString snapshot = writeSnapshot(store.machine.captureSnapshot());
        store.machine.restoreSnapshot(snapshot.newInput());

        assertThat(getRemainingPoints(19)).isZero();
        assertThat(getRemainingPoints(20)).isEqualTo(ALLOWANCE - 100);
        assertThat(getRemainingPoints(30)).isEqualTo(ALLOWANCE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRefundOfAMergedOverdraftJoinsTheSlice(boolean isVoid) {
        store.changeMode(Mode.PARTITIONED);
        redeemPoints(400, 1);
        recordProgress(20, 0);

        store.applyOperation(isVoid ? new Operation.VoidSale(new Identity("7", 1)) : createReturn(1, 0, 400));

        assertThat(store.getState().getSlices().getStandby(ACCOUNT)).isEqualTo(400);
        assertThat(getRemainingPoints(19)).isEqualTo(400);
    }

    /** A {@code returnStore} of 0 stands for a void. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void reversedPointsLeaveTheSliceAndTheAllowance(int returnStore) {
        store.applyOperation(new Operation.Sale(List.of(), ACCOUNT, 1_000, 0, null));
        store.applyDirective(createGrant(ACCOUNT, 300));
        store.applyDirective(Directive.newBuilder()
                .setStandbyGrant(KeyQuantities.newBuilder().addKeys(ACCOUNT).addQuantities(750)));
        store.changeMode(Mode.PARTITIONED);

        store.applyOperation(
                returnStore == 0 ? new Operation.VoidSale(new Identity("7", 1)) : createReturn(returnStore, 1_000, 0));

        assertThat(store.getState().getSlices().getExclusive(ACCOUNT)).isZero();
        assertThat(getRemainingPoints(1)).isEqualTo(50);
    }

    @Test
    void pointsThatOneCutEarnsAndReversesChangeNeitherTheSliceNorTheAllowance() {
        store.applyDirective(createGrant(ACCOUNT, 300));
        store.changeMode(Mode.PARTITIONED);
        store.applyOperation(new Operation.Sale(List.of(), ACCOUNT, 1_000, 0, null));

        store.applyOperation(new Operation.VoidSale(new Identity("7", 1)));

        assertThat(store.getState().getSlices().getSlice(ACCOUNT)).isEqualTo(300);
        assertThat(getRemainingPoints(1)).isEqualTo(ALLOWANCE);
    }

    @Test
    void aPendingLineWhoseItemArrivedAfterItsParseIsBooked() {
        store.changeMode(Mode.PARTITIONED);
        Operation delivery = new Operation.Delivery(
                List.of(), DeliveryReason.DELIVERY, List.of(new PendingLine("milk", 24, Line.NO_PRICE)), null);

        store.applyAttempt(store.createAttempt(delivery).addUnknownSkus("milk"));

        assertThat(store.getState().getPendingDeliveries().getLines()).isEmpty();
        assertThat(store.getState().getStockRecords().getStock(0)).isEqualTo(24);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSoldOutMarkerThatPredatesNewStockIsIgnored(boolean isCount) {
        List<Line> lines = List.of(new Line(0, 24, Line.NO_PRICE));
        store.applyOperation(isCount ? new Operation.Count(lines) : new Operation.Delivery(lines));

        store.applyDirective(
                Directive.newBuilder().setSoldOut(KeyList.newBuilder().addKeys(0)));

        assertThat(store.getState().getSession(1).canBorrow(0)).isTrue();
    }

    @Test
    void validDeliveriesCannotOverflowASlice() {
        store.changeMode(Mode.PARTITIONED);
        Operation largest = new Operation.Delivery(
                Collections.nCopies(Limits.MAX_LINE_COUNT, new Line(0, Limits.MAX_QUANTITY, Line.NO_PRICE)));
        for (int i = 0; i < 100; i++) {
            store.applyOperation(largest);
        }

        assertThat(getOutcome(store.applyOperation(largest)).getRefusal().getCode())
                .isEqualTo(Refusal.Code.CODE_CREDIT_LIMIT_EXCEEDED);
        assertThat(getOutcome(store.applyOperation(new Operation.Delivery(List.of(new Line(0, 1_000_000, 5)))))
                        .hasRefusal())
                .isFalse();
    }

    @Test
    void repeatedSalesAndVoidsCannotOverflowAReport() {
        store.changeMode(Mode.PARTITIONED);
        List<Line> lines = Collections.nCopies(Limits.MAX_LINE_COUNT, new Line(0, Limits.MAX_QUANTITY, Line.NO_PRICE));
        store.applyOperation(new Operation.Delivery(lines));
        Outcome sale = Outcome.getDefaultInstance();
        for (int i = 0; i < 100 && !sale.hasRefusal(); i++) {
            sale = getOutcome(store.applyOperation(new Operation.Sale(lines, Operation.NO_ACCOUNT, 0, 0, null)));
            store.applyOperation(
                    new Operation.VoidSale(new Identity("7", sale.getRequest().getSequence())));
        }

        assertThat(sale.getRefusal().getCode()).isEqualTo(Refusal.Code.CODE_CREDIT_LIMIT_EXCEEDED);
    }

    private long getRemainingPoints(long allowanceIndex) {
        return store.getState().getPartitionedPoints(ACCOUNT, ALLOWANCE, allowanceIndex);
    }

    private void recordProgress(long ledgerIndex, long allowanceIndex) {
        store.applyCommand(StoreCommand.newBuilder()
                .setProgress(Progress.newBuilder()
                        .addMergedPositions(store.getState().getLog().getPosition())
                        .addLedgerIndexes(ledgerIndex)
                        .addAllowanceIndexes(allowanceIndex)));
    }

    private Result redeemPoints(long points, long allowanceIndex) {
        return store.applyAttempt(store.createAttempt(new Operation.Sale(List.of(), ACCOUNT, 0, points, null))
                .setAllowance(ALLOWANCE)
                .setAllowanceIndex(allowanceIndex));
    }

    private static Operation createReturn(int originalStore, long reversePoints, long restorePoints) {
        Operation.OriginalSale original = new Operation.OriginalSale(originalStore, new Identity("7", 1));
        return new Operation.Return(List.of(), ACCOUNT, reversePoints, true, original, restorePoints, List.of());
    }

    private static Outcome getOutcome(Result result) {
        return ((Result.Recorded) result).record().getOutcome();
    }

    private static Directive.Builder createGrant(long key, long quantity) {
        return Directive.newBuilder()
                .setGrant(KeyQuantities.newBuilder().addKeys(key).addQuantities(quantity));
    }

    private static ByteString writeSnapshot(Snapshot snapshot) throws IOException {
        try (snapshot) {
            ByteString.Output image = ByteString.newOutput();
            snapshot.writeTo(image);
            return image.toByteString();
        }
    }
}
