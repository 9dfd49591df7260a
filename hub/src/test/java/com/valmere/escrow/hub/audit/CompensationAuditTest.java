package com.valmere.escrow.hub.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.RebuildsImage;
import com.valmere.escrow.hub.wire.SalePositions;
import com.valmere.escrow.hub.wire.ShardAudit;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
        "1, PARTITIONED, 3, 11, 0",
        "1, RECOVERY, 3, 30, 0",
        "1, CONNECTED, 3, 20, 0",
        "1, PARTITIONED, 2, 11, 1",
        "2, PARTITIONED, 3, 11, 1",
        "1, CONNECTED, 3, 21, 1",
        "1, CONNECTED, 3, 10, 1",
        "1, PARTITIONED, 3, 10, 1",
        "1, PARTITIONED, 3, 31, 1"
    })
    void eachCompensatedUnitIsASaleOfItsCut(int seller, Mode mode, long quantity, long position, int differenceCount) {
        CompensatedSales sales = createSales(0, createCompensation(10, 30, 20));

        sales.addOperation(seller, createRecord(position, mode, createSale(quantity)));
        sales.addOperation(STORE, createRecord(12, mode, new Operation.WriteOff(createLines(9), true)));

        assertThat(sales.compareCompensations().getDifferenceCount()).isEqualTo(differenceCount);
    }

    @ParameterizedTest
    @CsvSource({"10, 30, 0, 1", "0, 0, 0, 0", "10, 30, 11, 0", "10, 30, 10, 1"})
    void onlyACompensationWhoseSalesMustBeInTheHistoryIsChecked(
            long after, long last, long prunedPosition, int differenceCount) {
        CompensatedSales sales = createSales(prunedPosition, createCompensation(after, last, last));

        sales.addOperation(STORE, createRecord(12, Mode.CONNECTED, createSale(1)));

        assertThat(sales.compareCompensations().getDifferenceCount()).isEqualTo(differenceCount);
    }

    @ParameterizedTest
    @CsvSource({"10, 6, 0, 0", "10, 5, 0, 1", "20, 3, 3, 0", "20, 9, 2, 1"})
    void twoCompensationsNeedSalesOfTheirOwn(
            long secondAfter, long firstQuantity, long secondQuantity, int differenceCount) {
        CompensatedSales sales =
                createSales(0, createCompensation(10, 20, 20), createCompensation(secondAfter, 30, 30));

        sales.addOperation(STORE, createRecord(15, Mode.PARTITIONED, createSale(firstQuantity)));
        if (secondQuantity > 0) {
            sales.addOperation(STORE, createRecord(25, Mode.PARTITIONED, createSale(secondQuantity)));
        }

        assertThat(sales.compareCompensations().getDifferenceCount()).isEqualTo(differenceCount);
    }

    @ParameterizedTest
    @CsvSource({"3, false", "4, true"})
    void aSaleWithoutGoodsInHandExplainsNoShortfall(long shortfall, boolean hasDifference) {
        HistorySums sums = new HistorySums();
        sums.addOperation(createRecord(1, Mode.PARTITIONED, createSale(9)), _ -> true);
        sums.addOperation(createRecord(2, Mode.PARTITIONED, new Operation.WriteOff(createLines(3), true)), _ -> true);

        assertThat(LedgerComparison.compareShortfall(KEY, shortfall, sums).isPresent())
                .isEqualTo(hasDifference);
    }

    /** The store has stock of its own for a connected write-off, so that leaves no shortfall. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anOldWriteOffExplainsNoLaterShortfall() {
        HistorySums sums = new HistorySums();
        sums.addOperation(createRecord(1, Mode.CONNECTED, new Operation.WriteOff(createLines(3), true)), _ -> true);
        sums.addOperation(createRecord(2, Mode.PARTITIONED, createSale(9)), _ -> true);

        assertThat(LedgerComparison.compareShortfall(KEY, 3, sums)).isPresent();
    }

    private static Compensation createCompensation(long after, long last, long backlogEnd) {
        return Compensation.newBuilder()
                .setKey(KEY)
                .setStore(STORE)
                .setEpoch(2)
                .setQuantity(3)
                .setSalePositions(
                        SalePositions.newBuilder().setAfter(after).setLast(last).setBacklogEnd(backlogEnd))
                .build();
    }

    private static CompensatedSales createSales(long prunedPosition, Compensation... compensations) {
        return new CompensatedSales(
                List.of(List.of(compensations)),
                RebuildsImage.getDefaultInstance(),
                List.of(Positions.of(new long[] {0, prunedPosition})));
    }

    private static Operation createSale(long quantity) {
        return new Operation.Sale(createLines(quantity), 0, 0, 0, null, false);
    }

    private static List<Line> createLines(long quantity) {
        return List.of(new Line(KEY, quantity, 0));
    }

    private static RecordedOperation createRecord(long position, Mode mode, Operation operation) {
        return new RecordedOperation(
                position, 0, mode, new TillRequest(new Identity("t", 1), operation, null, null), null);
    }
}
