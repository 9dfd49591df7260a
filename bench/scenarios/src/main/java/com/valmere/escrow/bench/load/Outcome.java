package com.valmere.escrow.bench.load;

import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.check.StockEvents.ShortLine;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.traffic.Product;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The final answer to an operation. {@code body} is a receipt of the store API, or else a refusal. */
public record Outcome(boolean isAccepted, JsonNode body, boolean isReplayed, boolean hasWaitedForBorrow) {
    public long getPosition() {
        return body.required("position").longValue();
    }

    public String getMode() {
        return body.required("mode").stringValue();
    }

    /** Returns the reason of a refusal, or the code of an issued gift card. */
    public @Nullable String getCode() {
        return body.path("code").stringValue(null);
    }

    public boolean isPartitioned() {
        return getMode().equals(Mode.PARTITIONED.getApiName());
    }

    /** Returns the short lines, or none unless this is a refusal for lack of stock that matches {@code sale}. */
    public List<ShortLine> parseShortLines(Operation.Sale sale, List<Product> products) {
        if (!"insufficient_stock".equals(getCode())) {
            return List.of();
        }
        List<ShortLine> shortLines = new ArrayList<>();
        for (JsonNode shortLine : body.required("short_lines")) {
            String sku = shortLine.required("sku").stringValue();
            List<Line> lines = sale.lines().stream()
                    .filter(line -> products.get((int) line.itemKey()).sku().equals(sku))
                    .toList();
            long requested = lines.stream().mapToLong(Line::quantity).sum();
            long available = shortLine.required("available").longValue();
            if (requested != shortLine.required("requested").longValue() || available < 0 || available >= requested) {
                return List.of();
            }
            shortLines.add(new ShortLine((int) lines.getFirst().itemKey(), requested, available));
        }
        return shortLines;
    }

    /** Adds an error unless this is the answer {@code first} again, marked as replayed. */
    public void checkReplayOf(Outcome first, int store, Errors errors) {
        if (!isReplayed || !isSameAnswerAs(first)) {
            errors.add("store " + store + " answered a repeated request with " + this + " after " + first);
        }
    }

    boolean isSameAnswerAs(Outcome other) {
        return isAccepted == other.isAccepted && body.equals(other.body);
    }
}
