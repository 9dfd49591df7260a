package com.valmere.escrow.hub.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.archive.storage.ArchivedOrders;
import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.protocol.Fulfillment;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.TillRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A damaged disk supplies the void of an order, and a later salvage the order itself. */
class SalvagedOrderTest {
    private static final long KEY = 7;
    private static final Identity ORDER_IDENTITY = new Identity("web", 1);
    private static final List<Line> LINES = List.of(new Line(KEY, 5, Line.NO_PRICE));
    private static final Operation.Sale SALE = new Operation.Sale(LINES, 0, 0, 0, List.of(), false, Fulfillment.ORDER);
    private static final RecordedOperation VOID =
            createOperation(1, new Identity("web", 2), new Operation.VoidSale(ORDER_IDENTITY), SALE);
    private static final RecordedOperation COUNT = createOperation(
                    2, new Identity("handheld", 1), new Operation.Count(LINES), null)
            .withStock(new StockOutcome(List.of(new StockOutcome.CountedLine(0, 0, null, 0)), null, List.of()));
    private static final RecordedOperation ORDER = createOperation(3, ORDER_IDENTITY, SALE, null);

    @Test
    void anOrderThatFollowsItsVoidInTheHistoryIsClosed() {
        ArchivedOrders orders = new ArchivedOrders();

        List.of(VOID, ORDER).forEach(orders::addOperation);

        assertThat(orders.listOrders()).isEmpty();
    }

    @Test
    void aCountExcludesTheSalvagedOrderOnlyIfNoVoidPrecedesIt() {
        assertThat(reviseCount(ORDER, COUNT)).isEqualTo(5);
        assertThat(reviseCount(ORDER, VOID, COUNT)).isZero();
        assertThat(reviseCount(VOID, ORDER, COUNT)).isZero();
    }

    private static long reviseCount(RecordedOperation... operations) {
        return OrderRevision.reviseOrdered(
                        KEY, List.of(operations), new OperationOrder(MergedHistory.getDefaultInstance()), 0, 0)
                .getLast()
                .stock()
                .countedLines()
                .getFirst()
                .ordered();
    }

    private static RecordedOperation createOperation(
            long position, Identity identity, Operation operation, Operation.Sale voided) {
        return new RecordedOperation(
                position, 0, Mode.CONNECTED, new TillRequest(identity, operation, null, null), voided);
    }
}
