package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.ArchivedIdentities;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.wire.RestartPoint;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Finds the voids in a store's archived history whose sales may still arrive. Blocking. */
final class UnmatchedVoids {
    /** Bounds the size of a restart point. */
    private static final int MAX_LISTED_COUNT = 1_000;

    private UnmatchedVoids() {}

    /**
     * Makes a store with {@code restartPoint} reject those sales. Beyond {@link #MAX_LISTED_COUNT}, it expires their tills' sequences
     * through them instead. That also rejects the sequences in between, so it lists those that are furthest ahead.
     */
    static void addToRestartPoint(RestartPoint.Builder restartPoint, ArchiveStorage storage, List<Extent> extents)
            throws IOException {
        Map<String, Long> highestSequenceByTill = new TreeMap<>();
        restartPoint
                .getTillsList()
                .forEach(range -> highestSequenceByTill.put(range.getTill(), range.getMaxSequence()));
        ToLongFunction<Identity> skippedSequenceCount =
                sale -> sale.sequence() - 1 - highestSequenceByTill.getOrDefault(sale.till(), -1L);
        List<Identity> sales = findVoidedIdentities(storage, extents).stream()
                .filter(sale -> skippedSequenceCount.applyAsLong(sale) >= 0)
                .sorted(Comparator.comparingLong(skippedSequenceCount).reversed())
                .toList();
        sales.stream()
                .limit(MAX_LISTED_COUNT)
                .forEach(sale -> restartPoint
                        .addVoidedIdentitiesBuilder()
                        .setTill(sale.till())
                        .setSequence(sale.sequence()));
        sales.stream()
                .skip(MAX_LISTED_COUNT)
                .forEach(sale -> highestSequenceByTill.merge(sale.till(), sale.sequence(), Math::max));
        restartPoint.clearTills();
        highestSequenceByTill.forEach(
                (till, sequence) -> restartPoint.addTillsBuilder().setTill(till).setMaxSequence(sequence));
    }

    /** Reads all {@code extents}: a store retains such a void at any age, and recorded times may be wrong. */
    private static Set<Identity> findVoidedIdentities(ArchiveStorage storage, List<Extent> extents) throws IOException {
        Set<Identity> identities = new LinkedHashSet<>();
        for (Extent extent : extents) {
            ArchivedIdentities.readUnmatchedVoids(storage, extent)
                    .forEach(sale -> identities.add(new Identity(sale.getTill(), sale.getSequence())));
        }
        return identities;
    }
}
