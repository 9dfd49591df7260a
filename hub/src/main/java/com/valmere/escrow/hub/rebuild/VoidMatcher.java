package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.OperationScanner;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.time.Duration;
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
 */
final class VoidMatcher {
    /** How far a void's recorded time may precede that of its sale on another branch. */
    private static final long MAX_CLOCK_SKEW_MS = Duration.ofDays(1).toMillis();

    private final Map<Identity, Operation.Sale> archivedSales = new HashMap<>();
    private final Set<Identity> voidedSales = new HashSet<>();
    private final Set<Identity> undoneSales = new HashSet<>();

    private VoidMatcher() {}

    /** Returns what to append to the history of {@code extents} in place of {@code missingOperations}. */
    static List<RecordedOperation> matchVoids(
            List<RecordedOperation> missingOperations, ArchiveStorage storage, List<Extent> extents)
            throws IOException {
        VoidMatcher matcher = new VoidMatcher();
        matcher.readHistory(missingOperations, storage, extents);
        return missingOperations.stream().flatMap(matcher::matchOperation).toList();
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
        scanner.scanSince(extents, firstTimeMs - MAX_CLOCK_SKEW_MS, archived -> addIfVoid(archived, sales));
    }

    private void addIfVoid(RecordedOperation archived, Set<Identity> sales) {
        if (archived.request().operation() instanceof Operation.VoidSale(Identity original)
                && sales.contains(original)) {
            (archived.voidedSale() == null ? voidedSales : undoneSales).add(original);
        }
    }

    private Stream<RecordedOperation> matchOperation(RecordedOperation missing) {
        TillRequest request = missing.request();
        if (request.operation() instanceof Operation.VoidSale(Identity original)) {
            Operation.Sale sale = missing.voidedSale() == null ? archivedSales.get(original) : missing.voidedSale();
            voidedSales.add(original);
            return Stream.of(createVoid(missing, request, sale != null && undoneSales.add(original) ? sale : null));
        }
        if (request.operation() instanceof Operation.Sale sale) {
            Identity identity = request.identity();
            archivedSales.put(identity, sale);
            if (voidedSales.contains(identity) && undoneSales.add(identity)) {
                TillRequest voidRequest =
                        new TillRequest(deriveVoidIdentity(identity), new Operation.VoidSale(identity), null, null);
                return Stream.of(missing, createVoid(missing, voidRequest, sale));
            }
        }
        return Stream.of(missing);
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
