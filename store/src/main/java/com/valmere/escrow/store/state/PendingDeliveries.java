package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.json.Fingerprint;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.PendingDeliveryLine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The lines of deliveries in a cut whose skus the store did not know, oldest first. Each is recorded as a delivery of its
 * own once its item is in the catalog, so the ledger, the history and the audit need no special case.
 */
public final class PendingDeliveries {
    private static final int MAX_LINE_COUNT = 10_000;

    /** Keeps a sequence exact in a JSON reader that uses doubles. */
    private static final long SEQUENCE_MASK = (1L << 53) - 1;

    private final List<PendingDeliveryLine> lines;

    PendingDeliveries(List<PendingDeliveryLine> lines) {
        this.lines = new ArrayList<>(lines);
    }

    public List<PendingDeliveryLine> getLines() {
        return Collections.unmodifiableList(lines);
    }

    boolean hasCapacityFor(EncodedRequest delivery) {
        return lines.size() + delivery.getPendingLinesCount() <= MAX_LINE_COUNT;
    }

    void addLines(EncodedRequest delivery) {
        for (int index = 0; index < delivery.getPendingLinesCount(); index++) {
            lines.add(PendingDeliveryLine.newBuilder()
                    .setDelivery(EncodedRequest.Original.newBuilder()
                            .setTill(delivery.getTill())
                            .setSequence(delivery.getSequence()))
                    .setIndex(index)
                    .setLine(delivery.getPendingLines(index))
                    .setIsTransfer(delivery.getIsTransfer())
                    .build());
        }
    }

    void discardLines(String sku) {
        lines.removeIf(pending -> pending.getLine().getSku().equals(sku));
    }

    /** Removes the lines whose items are in {@code catalog}, and returns a delivery for each. */
    List<EncodedRequest> takeKnownLines(Catalog catalog) {
        List<EncodedRequest> deliveries = new ArrayList<>();
        lines.removeIf(pending -> {
            long itemKey = catalog.findKey(pending.getLine().getSku());
            if (itemKey == Catalog.UNKNOWN_ITEM) {
                return false;
            }
            deliveries.add(createDelivery(pending, itemKey));
            return true;
        });
        return deliveries;
    }

    /** The identity derives from the original's, so two copies of a store that both record the line record one operation. */
    private static EncodedRequest createDelivery(PendingDeliveryLine pending, long itemKey) {
        Identity original = new Identity(
                pending.getDelivery().getTill(), pending.getDelivery().getSequence());
        long hash = new Fingerprint()
                .addText(original.till())
                .addLong(original.sequence())
                .addLong(pending.getIndex())
                .getValue();
        Line line = new Line(
                itemKey, pending.getLine().getQuantity(), pending.getLine().getUnitPrice());
        DeliveryReason reason = pending.getIsTransfer() ? DeliveryReason.TRANSFER : DeliveryReason.DELIVERY;
        Operation delivery = new Operation.Delivery(List.of(line), reason, List.of(), original);
        return RequestCodec.encodeRequest(
                new TillRequest(new Identity(PendingLine.TILL, hash & SEQUENCE_MASK), delivery, null, null));
    }
}
