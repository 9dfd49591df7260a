package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.OperationScanner;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.PrunedVoid;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes each voided sale count as undone exactly once, when the sale and its voids are on different branches. A branch
 * that lacks the sale accepts its void and undoes nothing, and two branches that have it can both undo it. Blocking;
 * used once.
 *
 * <p>A void that found no sale stays as it is, and a derived void undoes the sale, whichever of the two is salvaged first. The
 * history then has the same operations in either order.
 */
final class VoidMatcher {
    /** How far a void's recorded time may precede that of its sale on another branch. */
    private static final long MAX_CLOCK_SKEW_MS = Duration.ofDays(1).toMillis();

    private final Map<Identity, Operation.Sale> archivedSales = new HashMap<>();
    /** The time of the earliest void that did not find the sale. */
    private final Map<Identity, Long> voidTimeMsBySale = new HashMap<>();

    private final Set<Identity> undoneSales = new HashSet<>();

    /** The sales that a void among the missing operations undoes, so that they need no derived void. */
    private final Set<Identity> salesWithMissingVoid = new HashSet<>();

    private VoidMatcher() {}

    /**
     * Returns what to append to the history of {@code extents} in place of {@code missingOperations}.
     *
     * @param deletedOperations those that the repair of a fork is about to delete. One may be the only void that undid a sale,
     *     and yet not be missing, because the history has a retry of it that found no sale.
     */
    static List<RecordedOperation> matchVoids(
            List<RecordedOperation> missingOperations,
            List<RecordedOperation> deletedOperations,
            ArchiveStorage storage,
            List<Extent> extents)
            throws IOException {
        Set<RecordedOperation> missingSet = Set.copyOf(missingOperations);
        List<RecordedOperation> retriedVoids = deletedOperations.stream()
                .filter(deleted -> deleted.voidedSale() != null && !missingSet.contains(deleted))
                .map(deleted -> createVoid(deleted, deleted.request(), null))
                .toList();
        if (missingOperations.isEmpty() && retriedVoids.isEmpty()) {
            return List.of();
        }
        VoidMatcher matcher = new VoidMatcher();
        matcher.readHistory(
                Stream.concat(missingOperations.stream(), retriedVoids.stream()).toList(), storage, extents);
        List<RecordedOperation> appended = new ArrayList<>();
        missingOperations.stream().flatMap(matcher::matchOperation).forEach(appended::add);
        // The history has each retried void itself, so only its derived void is appended.
        retriedVoids.forEach(retried -> matcher.matchOperation(retried).skip(1).forEach(appended::add));
        return appended;
    }

    private void readHistory(List<RecordedOperation> missingOperations, ArchiveStorage storage, List<Extent> extents)
            throws IOException {
        Set<Identity> sales = new HashSet<>();
        Set<Identity> originals = new HashSet<>();
        long firstTimeMs = Long.MAX_VALUE;
        for (RecordedOperation missing : missingOperations) {
            firstTimeMs = Math.min(firstTimeMs, missing.recordedAtMs());
            if (missing.request().operation() instanceof Operation.VoidSale voidSale) {
                originals.add(voidSale.original());
                if (missing.voidedSale() != null) {
                    salesWithMissingVoid.add(voidSale.original());
                }
            } else {
                sales.add(missing.request().identity());
            }
        }
        OperationScanner scanner = new OperationScanner(storage);
        for (RecordedOperation original : scanner.findOperations(extents, originals)) {
            if (original.request().operation() instanceof Operation.Sale sale) {
                archivedSales.put(original.request().identity(), sale);
                sales.add(original.request().identity());
                firstTimeMs = Math.min(firstTimeMs, original.recordedAtMs());
            }
        }
        // A pruned void under the identity of one of these may have undone another sale, whose sequence a till reused.
        Set<Identity> knownSales = Set.copyOf(sales);
        for (Extent extent : extents) {
            BlockHeader header = storage.readHeader(extent);
            for (Identity original : originals) {
                if (header.getIsPruned() && Block.mayContain(header, original) && sales.add(original)) {
                    // The sale's time is pruned, so any retained block may have its void.
                    firstTimeMs = 0;
                }
            }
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
        scanner.scanSince(extents, firstTimeMs - MAX_CLOCK_SKEW_MS, archived -> addIfVoid(archived, sales));
    }

    private void addIfVoid(RecordedOperation archived, Set<Identity> sales) {
        if (archived.request().operation() instanceof Operation.VoidSale(Identity original)
                && sales.contains(original)) {
            if (archived.voidedSale() == null) {
                voidTimeMsBySale.merge(original, archived.recordedAtMs(), Math::min);
            } else {
                undoneSales.add(original);
            }
        }
    }

    private Stream<RecordedOperation> matchOperation(RecordedOperation missing) {
        TillRequest request = missing.request();
        if (request.operation() instanceof Operation.VoidSale(Identity original)) {
            if (missing.voidedSale() != null) {
                return Stream.of(undoneSales.add(original) ? missing : createVoid(missing, request, null));
            }
            voidTimeMsBySale.merge(original, missing.recordedAtMs(), Math::min);
            return appendDerivedVoid(missing, original);
        }
        if (request.operation() instanceof Operation.Sale sale) {
            archivedSales.put(request.identity(), sale);
            return appendDerivedVoid(missing, request.identity());
        }
        return Stream.of(missing);
    }

    /** Returns {@code cause}, and then a void that undoes the sale, if that is both known and voided, but not yet undone. */
    private Stream<RecordedOperation> appendDerivedVoid(RecordedOperation cause, Identity saleIdentity) {
        Operation.Sale sale = archivedSales.get(saleIdentity);
        Long voidTimeMs = voidTimeMsBySale.get(saleIdentity);
        if (sale == null
                || voidTimeMs == null
                || salesWithMissingVoid.contains(saleIdentity)
                || !undoneSales.add(saleIdentity)) {
            return Stream.of(cause);
        }
        TillRequest request =
                new TillRequest(deriveVoidIdentity(saleIdentity), new Operation.VoidSale(saleIdentity), null, null);
        // The goods return at the time of the till's void, so a count between the sale and that void excludes them.
        long timeMs = Math.max(cause.recordedAtMs(), voidTimeMs);
        return Stream.of(cause, new RecordedOperation(cause.position(), timeMs, cause.mode(), request, sale));
    }

    private static RecordedOperation createVoid(
            RecordedOperation cause, TillRequest request, Operation.@Nullable Sale sale) {
        return new RecordedOperation(cause.position(), cause.recordedAtMs(), cause.mode(), request, sale);
    }

    /** The sequence has 52 bits, so that every JSON parser reads it exactly. */
    private static Identity deriveVoidIdentity(Identity sale) {
        long hash = HashCommon.murmurHash3(
                HashCommon.murmurHash3(sale.sequence()) + sale.till().hashCode());
        return new Identity(Identity.SALVAGE_TILL, hash >>> 12);
    }
}
