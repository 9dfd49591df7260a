package com.valmere.escrow.hub.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.hub.wire.BacklogRange;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.hub.wire.ShardAudit;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompensationAuditTest {
    private static final long KEY = 7;
    private static final int STORE = 1;

    @ParameterizedTest
    @CsvSource({
        "-5, 3, 2, 3, 3, true,",
        "4, 0, 0, 3, 3, true,",
        "-5, 2, 2, 2, 2, false,",
        "-5, 2, 2, 2, 2, true, compensated debt",
        "-5, 3, 2, 2, 2, true, compensated debt",
        "-5, 3, 2, 3, 2, true, compensated"
    })
    void eachMissingUnitIsCompensatedOrShortfall(
            long balance,
            long debt,
            long shortfall,
            long compensated,
            long listedUnits,
            boolean isSettled,
            String field) {
        var item = new LedgerView.ItemDebt(KEY, balance, debt, shortfall, compensated, isSettled);

        assertThat(LedgerComparison.compareDebt(item, listedUnits)
                        .map(ShardAudit.Difference.Builder::getField)
                        .orElse(null))
                .isEqualTo(field);
    }

    @ParameterizedTest
    @CsvSource({
        "1, PARTITIONED, 3, 2, 0",
        "1, RECOVERY, 3, 2, 0",
        "1, CONNECTED, 3, 2, 0",
        "1, PARTITIONED, 2, 2, 1",
        "2, PARTITIONED, 3, 2, 1",
        "1, CONNECTED, 3, 1, 1"
    })
    void eachCompensatedUnitIsASaleOfItsStore(int seller, Mode mode, long quantity, long epoch, int differenceCount) {
        CompensatedSales sales = createSales(createCompensation().setEpoch(epoch), 0);

        sales.addOperation(seller, createRecord(mode, createSale(quantity)));
        sales.addOperation(STORE, createRecord(mode, new Operation.WriteOff(createLines(9), true)));

        assertThat(sales.compareCompensations().getDifferenceCount()).isEqualTo(differenceCount);
    }

    /** The sale has position 10. */
    @ParameterizedTest
    @CsvSource({"9, 10, 0", "0, 9, 1", "10, 20, 1"})
    void aConnectedSaleCountsOnlyWithinTheBacklog(long afterPosition, long lastPosition, int differenceCount) {
        CompensatedSales sales = createSales(
                createCompensation()
                        .setBacklog(BacklogRange.newBuilder()
                                .setAfterPosition(afterPosition)
                                .setLastPosition(lastPosition)),
                0);

        sales.addOperation(STORE, createRecord(Mode.CONNECTED, createSale(3)));

        assertThat(sales.compareCompensations().getDifferenceCount()).isEqualTo(differenceCount);
    }

    @ParameterizedTest
    @CsvSource({"true, 0, 1, 1", "false, 0, 1, 0", "true, 9, 7, 0", "true, 9, 8, 1"})
    void onlyACompensationWhoseSalesMustBeInTheHistoryIsChecked(
            boolean isAudited, long prunedPosition, long dayCount, int differenceCount) {
        CompensatedSales sales = createSales(
                createCompensation()
                        .setIsAudited(isAudited)
                        .setRecordedAtMs(Duration.ofDays(dayCount).toMillis()),
                prunedPosition);

        sales.addOperation(STORE, createRecord(Mode.CONNECTED, createSale(1)));

        assertThat(sales.compareCompensations().getDifferenceCount()).isEqualTo(differenceCount);
    }

    private static Compensation.Builder createCompensation() {
        return Compensation.newBuilder()
                .setKey(KEY)
                .setStore(STORE)
                .setEpoch(2)
                .setQuantity(3)
                .setIsAudited(true);
    }

    private static CompensatedSales createSales(Compensation.Builder compensation, long prunedPosition) {
        return new CompensatedSales(
                List.of(List.of(compensation.build())),
                RebuildsImage.getDefaultInstance(),
                List.of(Positions.of(new long[] {0, prunedPosition})));
    }

    private static Operation createSale(long quantity) {
        return new Operation.Sale(createLines(quantity), 0, 0, 0, null, false);
    }

    private static List<Line> createLines(long quantity) {
        return List.of(new Line(KEY, quantity, 0));
    }

    private static RecordedOperation createRecord(Mode mode, Operation operation) {
        return new RecordedOperation(10, 0, mode, new TillRequest(new Identity("t", 1), operation, null, null), null);
    }
}
