package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Relates a {@link PendingLine} to its resolution: the delivery that books it or, without lines, discards it. A store's
 * history alone therefore shows which lines are still pending.
 */
public final class PendingLines {
    /** The bits of a restatement's sequence that hold the line's index, which is below {@link Limits#MAX_LINE_COUNT}. */
    private static final long INDEX_MASK = (1 << 10) - 1;

    private PendingLines() {}

    /** For a {@linkplain #createRestatement restatement}, returns the line of its original. */
    public static List<PendingDeliveryLine> listLines(Identity identity, Operation.Delivery delivery) {
        Identity origin = Objects.requireNonNullElse(delivery.original(), identity);
        int firstIndex = delivery.original() == null ? 0 : (int) (identity.sequence() & INDEX_MASK);
        TransferLink link = delivery.link();
        List<PendingDeliveryLine> lines = new ArrayList<>();
        for (PendingLine line : delivery.pendingLines()) {
            lines.add(PendingDeliveryLine.newBuilder()
                    .setTill(origin.till())
                    .setSequence(origin.sequence())
                    .setIsTransfer(delivery.reason() == DeliveryReason.TRANSFER)
                    .setIndex(firstIndex + lines.size())
                    .setSku(line.sku())
                    .setQuantity(line.quantity())
                    .setUnitPrice(line.unitPrice())
                    .setFromStore(link == null ? 0 : link.otherStore())
                    .setTransferReference(link == null ? "" : link.reference())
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
        return createDelivery(computeResolutionIdentity(pending), pending, bookedLines, List.of());
    }

    /** Returns a delivery that repeats {@code pending} in the history, from which release 0.2.0 may have pruned it. */
    public static TillRequest createRestatement(PendingDeliveryLine pending) {
        long hash = (computeResolutionIdentity(pending).computeHash() & ~INDEX_MASK) | pending.getIndex();
        PendingLine line = new PendingLine(pending.getSku(), pending.getQuantity(), pending.getUnitPrice());
        return createDelivery(Identity.ofHash(PendingLine.TILL, hash), pending, List.of(), List.of(line));
    }

    private static TillRequest createDelivery(
            Identity identity, PendingDeliveryLine pending, List<Line> bookedLines, List<PendingLine> pendingLines) {
        DeliveryReason reason = pending.getIsTransfer() ? DeliveryReason.TRANSFER : DeliveryReason.DELIVERY;
        Identity original = new Identity(pending.getTill(), pending.getSequence());
        TransferLink link = pending.getFromStore() == 0
                ? null
                : new TransferLink(pending.getFromStore(), pending.getTransferReference());
        return new TillRequest(
                identity,
                new Operation.Delivery(bookedLines, reason, pendingLines, original, link),
                link == null ? null : link.reference(),
                null);
    }
}
