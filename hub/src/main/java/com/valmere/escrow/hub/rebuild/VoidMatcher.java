package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.OperationScanner;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.storage.HistorySearch;
import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.OpenOrders;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.PrunedVoid;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes each voided sale, delivery or write-off count as undone exactly once, when the sale and its voids are on different branches. A branch
 * that lacks the sale accepts its void and undoes nothing, and two branches that have it can both undo it. Blocking;
 * used once.
 *
 * <p>A void that found no sale stays as it is, and a derived void undoes the sale, whichever of the two is salvaged first. The
 * history then has the same operations in either order.
 */
final class VoidMatcher {
    /**
     * @param operations what to append in place of the missing operations
     * @param voidPositionByDerived for each derived void among them that an archived void has caused, that void's position
     */
    record Result(List<RecordedOperation> operations, Map<RecordedOperation, Long> voidPositionByDerived) {}

    private final Map<Identity, Long> voidPositionBySale = new HashMap<>();
    private final Map<RecordedOperation, Long> voidPositionByDerived = new LinkedHashMap<>();
    private final Map<Identity, Operation> originalByIdentity = new HashMap<>();

    /** The time of the earliest void that did not find the sale. */
    private final Map<Identity, Long> voidTimeMsBySale = new HashMap<>();

    private final Set<Identity> undoneSales = new HashSet<>();

    /** The sales that a void among the missing operations undoes, so that they need no derived void. */
    private final Set<Identity> salesWithMissingVoid = new HashSet<>();

    private VoidMatcher() {}

    static Result matchVoids(List<RecordedOperation> missingOperations, ArchiveStorage storage, List<Extent> extents)
            throws IOException {
        VoidMatcher matcher = new VoidMatcher();
        if (!missingOperations.isEmpty()) {
            matcher.readHistory(missingOperations, storage, extents);
        }
        return new Result(
                missingOperations.stream().flatMap(matcher::matchOperation).toList(), matcher.voidPositionByDerived);
    }

    private void readHistory(List<RecordedOperation> missingOperations, ArchiveStorage storage, List<Extent> extents)
            throws IOException {
        Set<Identity> sales = new HashSet<>();
        Set<Identity> originals = new HashSet<>();
        for (RecordedOperation missing : missingOperations) {
            if (missing.request().operation() instanceof Operation.VoidSale voidSale) {
                originals.add(voidSale.original());
                if (!missing.isUnmatchedVoid()) {
                    salesWithMissingVoid.add(voidSale.original());
                }
            } else {
                sales.add(missing.request().identity());
                findReplacedOrder(missing).ifPresent(originals::add);
            }
        }
        for (RecordedOperation original : new OperationScanner(storage).findOperations(extents, originals)) {
            if (isVoidable(original.request().operation())) {
                originalByIdentity.put(
                        original.request().identity(), original.request().operation());
                sales.add(original.request().identity());
            }
        }
        // A pruned void under the identity of one of these may have undone another sale, whose sequence a till reused.
        Set<Identity> knownSales = Set.copyOf(sales);
        sales.addAll(originals);
        for (Extent extent : extents) {
            BlockHeader header = storage.readHeader(extent);
            header.getUndoneSalesList().stream()
                    .map(undone -> new Identity(undone.getTill(), undone.getSequence()))
                    .filter(original -> originals.contains(original) && !knownSales.contains(original))
                    .forEach(undoneSales::add);
            for (PrunedVoid pruned : header.getPrunedVoidsList()) {
                Identity original = new Identity(pruned.getTill(), pruned.getSequence());
                if (sales.contains(original)) {
                    voidTimeMsBySale.merge(original, pruned.getRecordedAtMs(), Math::min);
                }
            }
        }
        new HistorySearch(storage, sales).scanVoids(extents, archived -> addIfVoid(archived, sales));
    }

    private static boolean isVoidable(Operation operation) {
        return operation instanceof Operation.Sale
                || operation instanceof Operation.Delivery
                || operation instanceof Operation.WriteOff;
    }

    private void addIfVoid(RecordedOperation archived, Set<Identity> sales) {
        if (archived.request().operation() instanceof Operation.VoidSale(Identity original)
                && sales.contains(original)) {
            if (archived.isUnmatchedVoid()) {
                voidTimeMsBySale.merge(original, archived.recordedAtMs(), Math::min);
                voidPositionBySale.putIfAbsent(original, archived.position());
            } else {
                undoneSales.add(original);
            }
        }
    }

    private Stream<RecordedOperation> matchOperation(RecordedOperation missing) {
        TillRequest request = missing.request();
        if (request.operation() instanceof Operation.VoidSale(Identity original)) {
            if (!missing.isUnmatchedVoid()) {
                return Stream.of(
                        undoneSales.add(original)
                                ? missing
                                : new RecordedOperation(
                                        missing.position(), missing.recordedAtMs(), missing.mode(), request, null));
            }
            voidTimeMsBySale.merge(original, missing.recordedAtMs(), Math::min);
            return appendDerivedVoid(missing, original);
        }
        if (isVoidable(request.operation())) {
            originalByIdentity.put(request.identity(), request.operation());
            return Stream.concat(voidReplacedOrder(missing), appendDerivedVoid(missing, request.identity()));
        }
        return Stream.of(missing);
    }

    static Optional<Identity> findReplacedOrder(RecordedOperation recorded) {
        return recorded.request().operation() instanceof Operation.Sale sale
                ? Optional.ofNullable(sale.fulfillment().replaces())
                : Optional.empty();
    }

    /** A confirmed request without an outcome lacks the void that its store would have logged before it. */
    private Stream<RecordedOperation> voidReplacedOrder(RecordedOperation replacement) {
        Identity order = findReplacedOrder(replacement).orElse(null);
        if (order == null || !OpenOrders.isOrder(originalByIdentity.get(order))) {
            return Stream.empty();
        }
        voidTimeMsBySale.merge(order, replacement.recordedAtMs(), Math::min);
        return appendDerivedVoid(replacement, order).skip(1);
    }

    /** Returns {@code cause}, and then a void that undoes the sale, if that is both known and voided, but not yet undone. */
    private Stream<RecordedOperation> appendDerivedVoid(RecordedOperation cause, Identity saleIdentity) {
        Operation original = originalByIdentity.get(saleIdentity);
        Long voidTimeMs = voidTimeMsBySale.get(saleIdentity);
        if (original == null
                || voidTimeMs == null
                || salesWithMissingVoid.contains(saleIdentity)
                || !undoneSales.add(saleIdentity)) {
            return Stream.of(cause);
        }
        TillRequest request =
                new TillRequest(deriveVoidIdentity(saleIdentity), new Operation.VoidSale(saleIdentity), null, null);

        long timeMs = Math.max(cause.recordedAtMs(), voidTimeMs);
        RecordedOperation derived = new RecordedOperation(
                cause.position(), timeMs, cause.mode(), request, original instanceof Operation.Sale sale ? sale : null);
        if (!(original instanceof Operation.Sale)) {
            derived = derived.withStock(createVoidOutcome(original));
        }
        if (voidPositionBySale.containsKey(saleIdentity)) {
            voidPositionByDerived.put(derived, voidPositionBySale.get(saleIdentity));
        }
        return Stream.of(cause, derived);
    }

    /** {@link StockRevision} adds the effects that depend on the stock record. */
    private static StockOutcome createVoidOutcome(Operation movement) {
        List<StockEffect> effects = new ArrayList<>();
        if (movement instanceof Operation.Delivery delivery) {
            for (Line line : delivery.lines()) {
                effects.add(new StockEffect(line.itemKey(), StockEffect.Kind.WITHDRAWN, line.quantity()));
                if (delivery.reason() != DeliveryReason.TRANSFER) {
                    effects.add(new StockEffect(line.itemKey(), StockEffect.Kind.DELIVERED, -line.quantity()));
                }
            }
        }
        return new StockOutcome(List.of(), movement, effects);
    }

    /** The sequence has 52 bits, so that every JSON parser reads it exactly. */
    static Identity deriveVoidIdentity(Identity sale) {
        long hash = HashCommon.murmurHash3(
                HashCommon.murmurHash3(sale.sequence()) + sale.till().hashCode());
        return new Identity(Identity.SALVAGE_TILL, hash >>> 12);
    }
}
