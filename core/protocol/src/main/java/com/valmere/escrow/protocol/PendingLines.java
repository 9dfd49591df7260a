package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Relates a {@link PendingLine} to its resolution: the delivery that books it or, without lines, discards it. A store's
 * history alone therefore shows which lines are still pending.
 */
public final class PendingLines {
    private PendingLines() {}

    public static List<PendingDeliveryLine> listLines(Identity identity, Operation.Delivery delivery) {
        List<PendingDeliveryLine> lines = new ArrayList<>();
        for (PendingLine line : delivery.pendingLines()) {
            lines.add(PendingDeliveryLine.newBuilder()
                    .setTill(identity.till())
                    .setSequence(identity.sequence())
                    .setIsTransfer(delivery.reason() == DeliveryReason.TRANSFER)
                    .setIndex(lines.size())
                    .setSku(line.sku())
                    .setQuantity(line.quantity())
                    .setUnitPrice(line.unitPrice())
                    .build());
        }
        return lines;
    }

    /** Returns the quantities of the booked and the pending lines of {@code delivery}, ascending. */
    public static List<Long> listQuantities(Operation.Delivery delivery) {
        return Stream.concat(
                        delivery.lines().stream().map(Line::quantity),
                        delivery.pendingLines().stream().map(PendingLine::quantity))
                .sorted()
                .toList();
    }

    /** Returns whether the block of {@code header} has a pending line or a resolution. */
    public static boolean isRelevantBlock(BlockHeader header) {
        return header.getPendingLineCount() > 0
                || header.getTillsList().stream()
                        .anyMatch(range -> range.getTill().equals(PendingLine.TILL));
    }

    /** Depends on the delivery alone, so two copies of a store that both book the line record one operation. */
    public static Identity computeResolutionIdentity(PendingDeliveryLine pending) {
        long hash = new Fingerprint()
                .addText(pending.getTill())
                .addLong(pending.getSequence())
                .addLong(pending.getIndex())
                .getValue();
        return Identity.ofHash(PendingLine.TILL, hash);
    }

    public static TillRequest createResolution(PendingDeliveryLine pending, List<Line> bookedLines) {
        DeliveryReason reason = pending.getIsTransfer() ? DeliveryReason.TRANSFER : DeliveryReason.DELIVERY;
        Identity original = new Identity(pending.getTill(), pending.getSequence());
        return new TillRequest(
                computeResolutionIdentity(pending),
                new Operation.Delivery(bookedLines, reason, List.of(), original),
                null,
                null);
    }
}
