package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.RangeSet;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.StoreCommand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The lines of deliveries in a cut whose skus the store did not know, oldest first. Each is recorded as a delivery of its
 * own once its item is in the catalog, so the ledger, the history and the audit need no special case.
 */
public final class PendingDeliveries {
    private static final int MAX_LINE_COUNT = 10_000;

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

    void addLines(Identity identity, Operation.Delivery delivery) {
        lines.addAll(PendingLines.listLines(identity, delivery));
    }

    /** Returns the lines that {@code restartPoint} neither has nor may have resolved, followed by its own. */
    List<PendingDeliveryLine> mergeLines(RestartPoint restartPoint) {
        RangeSet knownSequences = new RangeSet();
        restartPoint
                .getResolutionRangesList()
                .forEach(range -> knownSequences.addRange(range.getMinSequence() - 1, range.getMaxSequence()));
        restartPoint.getPendingDeliveryLinesList().stream()
                .map(PendingLines::computeResolutionIdentity)
                .forEach(identity -> knownSequences.addRange(identity.sequence() - 1, identity.sequence()));
        return Stream.concat(
                        lines.stream()
                                .filter(line -> !knownSequences.contains(PendingLines.computeResolutionIdentity(line)
                                        .sequence())),
                        restartPoint.getPendingDeliveryLinesList().stream())
                .toList();
    }

    public static long hashIdentity(String till, long sequence) {
        return new Fingerprint().addText(till).addLong(sequence).getValue();
    }

    /** Removes the lines with the sku of {@code command}, within its scope if it has one, and returns their resolutions. */
    List<TillRequest> discardLines(StoreCommand command, boolean matchesOtherSpellings) {
        String sku = command.getDiscardPendingSku();
        Set<Long> identityHashes = Set.copyOf(command.getDiscardScope().getIdentityHashesList());
        Predicate<PendingDeliveryLine> isInScope = pending -> !command.hasDiscardScope()
                || identityHashes.contains(hashIdentity(pending.getTill(), pending.getSequence()));
        List<String> lookupSkus = matchesOtherSpellings ? Skus.listLookupSkus(sku) : List.of();
        return takeLines(isInScope.and(pending ->
                        pending.getSku().equals(sku) || lookupSkus.contains(Skus.canonicalize(pending.getSku()))))
                .map(pending -> PendingLines.createResolution(pending, List.of()))
                .toList();
    }

    /** Removes the lines of the delivery {@code identity}, and returns their resolutions. */
    List<TillRequest> discardDelivery(Identity identity) {
        return takeLines(pending -> identity.equals(new Identity(pending.getTill(), pending.getSequence())))
                .map(pending -> PendingLines.createResolution(pending, List.of()))
                .toList();
    }

    /** Removes the lines whose items are in {@code catalog}, and returns their resolutions. */
    List<TillRequest> bookKnownLines(Catalog catalog) {
        return takeLines(pending -> catalog.findKey(pending.getSku()) != Catalog.UNKNOWN_ITEM)
                .map(pending -> PendingLines.createResolution(
                        pending,
                        List.of(new Line(
                                catalog.findKey(pending.getSku()), pending.getQuantity(), pending.getUnitPrice()))))
                .toList();
    }

    private Stream<PendingDeliveryLine> takeLines(Predicate<PendingDeliveryLine> filter) {
        List<PendingDeliveryLine> taken = lines.stream().filter(filter).toList();
        lines.removeIf(filter);
        return taken.stream();
    }
}
