package com.valmere.escrow.hub.discrepancy;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.discrepancy.ReversalIndex.Page;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.Operation.OriginalSale;
import com.valmere.escrow.protocol.RecordedOperation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares the sales of {@code store} with all their reversals. Those of an archived sale are in {@code index}. Those
 * of a missing one are in {@code excessReturns}, and move to the index when it arrives. Those beyond
 * the limits of a sale or of the list are in {@link OverflowReversals}.
 *
 * <p>Every method is idempotent, so a failed call can be repeated. Blocking, for one thread at a time.
 *
 * @param isArchiveCurrent whether the archive has caught up with the ledger since the reversals arrived. Only then is a
 *     sale pruned if it is absent and its till's pruned sequences reach it: sequences need not rise with positions.
 */
record ReversalChecker(
        int store, ArchiveStorage storage, ReversalIndex index, ExcessReturns excessReturns, boolean isArchiveCurrent) {
    /** About 250 reversals of one sale. The rest overflow. */
    private static final long MAX_SALE_SIZE_BYTES = 128 << 10;

    /**
     * Records {@code reversals}, and checks their originals. {@code history} must be all of the store's extents.
     *
     * @return those that must be checked again once the archive is current
     */
    List<Reversal> checkReversals(List<Reversal> reversals, List<Extent> history) throws IOException {
        Map<Identity, List<Reversal>> received = groupByOriginal(reversals);
        OriginalSearch search = checkOriginals(received.keySet(), history, received);
        for (Identity missing : search.getMissing()) {
            excessReturns.updateExcess(limitReversals(collectReversals(missing, null, Map.of(), received)));
        }
        return isArchiveCurrent
                ? List.of()
                : search.getPruned().stream()
                        .flatMap(identity -> received.getOrDefault(identity, List.of()).stream())
                        .toList();
    }

    /** Checks the missing originals that have arrived in {@code newExtents}. */
    void checkArrivals(List<Extent> newExtents) throws IOException {
        checkOriginals(
                excessReturns.listOriginals(store, excess -> !excess.getIsOriginalFound()), newExtents, Map.of());
    }

    /** Removes the sales through {@code prunedPosition} from the list and from the index. */
    void removePrunedSales(long prunedPosition, List<Extent> history) throws IOException {
        checkOriginals(excessReturns.listOriginals(store, _ -> true), history, Map.of());
        index.deletePagesThrough(store, prunedPosition);
    }

    /**
     * Returns the sales of {@code overflow}, together with their other reversals, and changes nothing. It omits a
     * sale that is not in {@code history} if all its reversals satisfy {@code isPruned}.
     */
    List<ReversedSale> loadSales(List<Reversal> overflow, List<Extent> history, Predicate<Reversal> isPruned)
            throws IOException {
        Map<Identity, List<Reversal>> received = groupByOriginal(overflow);
        List<ReversedSale> sales = new ArrayList<>();
        OriginalSearch search = new OriginalSearch(storage, received.keySet());
        search.searchExtents(history, originals -> {
            for (List<RecordedOperation> group : groupByPage(originals)) {
                Map<Identity, List<Reversal>> indexed = readIndexed(group);
                for (RecordedOperation original : group) {
                    sales.add(collectReversals(
                            original.request().identity(), original.request().operation(), indexed, received));
                }
            }
        });
        search.getMissing().forEach(missing -> sales.add(collectReversals(missing, null, Map.of(), received)));
        search.getPruned()
                .forEach(pruned -> sales.add(
                        collectReversals(pruned, null, Map.of(), received).retainRefunds()));
        return sales.stream()
                .filter(sale ->
                        sale.sale() != null || !sale.reversals().stream().allMatch(isPruned))
                .toList();
    }

    private OriginalSearch checkOriginals(
            Collection<Identity> identities, List<Extent> extents, Map<Identity, List<Reversal>> received)
            throws IOException {
        OriginalSearch search = new OriginalSearch(storage, identities);
        search.searchExtents(extents, originals -> {
            for (List<RecordedOperation> group : groupByPage(originals)) {
                checkPage(group, received);
            }
        });
        if (isArchiveCurrent) {
            // A refund creates value, so one that can no longer be checked stays listed.
            for (Identity pruned : search.getPruned()) {
                excessReturns.updateExcess(limitReversals(
                        collectReversals(pruned, null, Map.of(), received).retainRefunds()));
            }
        }
        return search;
    }

    private Map<Identity, List<Reversal>> readIndexed(List<RecordedOperation> originals) throws IOException {
        return groupByOriginal(index.readPages(
                store, originals.stream().map(RecordedOperation::position).toList()));
    }

    private void checkPage(List<RecordedOperation> originals, Map<Identity, List<Reversal>> received)
            throws IOException {
        Map<Identity, List<Reversal>> indexed = readIndexed(originals);
        List<ReversedSale> sales = new ArrayList<>();
        Map<Long, List<Reversal>> newReversals = new TreeMap<>();
        for (RecordedOperation original : originals) {
            Identity identity = original.request().identity();
            ReversedSale sale =
                    limitReversals(collectReversals(identity, original.request().operation(), indexed, received));
            sales.add(sale);
            sale.reversals().stream()
                    .skip(indexed.getOrDefault(identity, List.of()).size())
                    .forEach(reversal -> newReversals
                            .computeIfAbsent(original.position(), _ -> new ArrayList<>())
                            .add(reversal));
        }
        index.addReversals(store, 0, newReversals);
        // Until the write, the list has the only copy of the reversals of an original that was missing.
        sales.forEach(excessReturns::updateExcess);
    }

    /** Returns a sale with its indexed, listed and received reversals, in that order. */
    private ReversedSale collectReversals(
            Identity identity,
            @Nullable Operation operation,
            Map<Identity, List<Reversal>> indexed,
            Map<Identity, List<Reversal>> received) {
        OriginalSale original = new OriginalSale(store, identity);
        Set<Reversal> distinct = new LinkedHashSet<>(indexed.getOrDefault(identity, List.of()));
        distinct.addAll(excessReturns.getReversals(original));
        distinct.addAll(received.getOrDefault(identity, List.of()));
        return new ReversedSale(
                original, operation instanceof Operation.Sale sale ? sale : null, List.copyOf(distinct));
    }

    /** Returns {@code sale} with the reversals that fit, and adds the others to the overflow. */
    private ReversedSale limitReversals(ReversedSale sale) {
        List<Reversal> reversals = new ArrayList<>();
        long sizeBytes = 0;
        for (Reversal reversal : sale.reversals()) {
            sizeBytes += ExcessReturns.estimateSizeBytes(reversal);
            if (sizeBytes <= MAX_SALE_SIZE_BYTES) {
                reversals.add(reversal);
            } else {
                excessReturns.addOverflow(reversal);
            }
        }
        return new ReversedSale(sale.original(), sale.sale(), reversals);
    }

    private Collection<List<RecordedOperation>> groupByPage(List<RecordedOperation> originals) {
        return originals.stream()
                .collect(groupingBy(
                        original -> Page.ofPosition(store, 0, original.position()), LinkedHashMap::new, toList()))
                .values();
    }

    private static Map<Identity, List<Reversal>> groupByOriginal(List<Reversal> reversals) {
        return reversals.stream().collect(groupingBy(ReversedSale::getOriginalIdentity));
    }
}
