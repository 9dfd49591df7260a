package com.valmere.escrow.protocol.totals;

import com.valmere.escrow.protocol.BalanceChanges;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.RecordedOperation;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.core.JsonGenerator;

/** Sums of accepted operations. The keys of both maps are names of the API. Not thread-safe. */
public record TillTotals(Map<String, Long> operationCounts, Map<String, Long> amounts) {
    public TillTotals() {
        this(new TreeMap<>(), new TreeMap<>());
    }

    /** Returns false for the record that books, discards or restates a pending line, whose delivery has been counted. */
    public static boolean isCounted(RecordedOperation recorded) {
        return !recorded.request().identity().till().equals(PendingLine.TILL);
    }

    /** Takes only an operation for which {@link #isCounted} holds. */
    public void addOperation(RecordedOperation recorded) {
        operationCounts.merge(getCounterName(recorded), 1L, Long::sum);
        BalanceChanges.forEachChange(
                recorded, (kind, _, amount) -> amounts.merge(kind.getApiName(), amount, Long::sum));
    }

    /** Returns the operation's type. An order is counted apart, because the sale that replaces it counts too. */
    private static String getCounterName(RecordedOperation recorded) {
        Operation operation = recorded.request().operation();
        if (operation instanceof Operation.Sale sale && sale.fulfillment().isOrder()) {
            return "order";
        }
        Operation.Sale voidedSale = recorded.voidedSale();
        return voidedSale != null && voidedSale.fulfillment().isOrder()
                ? "order_void"
                : OperationType.of(operation).getApiName();
    }

    public void addTotals(TillTotals other) {
        other.operationCounts.forEach((type, count) -> operationCounts.merge(type, count, Long::sum));
        other.amounts.forEach((kind, amount) -> amounts.merge(kind, amount, Long::sum));
    }

    void writeFields(JsonGenerator json) {
        json.writeObjectPropertyStart("operation_counts");
        operationCounts.forEach(json::writeNumberProperty);
        json.writeEndObject();
        json.writeObjectPropertyStart("amounts");
        amounts.forEach(json::writeNumberProperty);
        json.writeEndObject();
    }
}
