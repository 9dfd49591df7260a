package com.valmere.escrow.hub.discrepancy;

import com.valmere.escrow.hub.http.ApiValues;
import com.valmere.escrow.hub.wire.TransferPart;
import com.valmere.escrow.hub.wire.TransferSide;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What two stores have booked with each other under one reference. Each side is a sum, so the result does not depend on the
 * order of the merges, and a void or a further booking corrects it.
 *
 * @param prunedTimeMs the time of the last pruned operation of either store, or null if neither is pruned
 * @param mayLackOperations whether it began within the transit time of a prune that kept no transfers
 */
record Transfer(
        TransferSide sender,
        TransferSide receiver,
        @Nullable Long prunedTimeMs,
        boolean mayLackOperations) {
    static final long MAX_TRANSIT_TIME_MS = Duration.ofDays(3).toMillis();

    private record Key(int lowerStore, int higherStore, String reference) {}

    /** Returns the transfers with hashes up to {@code lastHash}, ordered by hash. {@code parts} has one part of each shard. */
    static List<Transfer> pairSides(List<TransferPart> parts, long lastHash) {
        Map<Integer, Long> prunedTimeMsByStore = new HashMap<>();
        parts.forEach(part -> prunedTimeMsByStore.putAll(part.getPrunedTimesMsMap()));
        Map<Integer, Long> lostTimeMsByStore = new HashMap<>();
        parts.forEach(part -> lostTimeMsByStore.putAll(part.getLostTransfersTimesMsMap()));
        Map<Key, Transfer> transferByKey = new LinkedHashMap<>();
        parts.stream()
                .flatMap(part -> part.getSidesList().stream())
                .filter(side -> side.getTransferHash() <= lastHash)
                .sorted(Comparator.comparingLong(TransferSide::getTransferHash)
                        .thenComparingInt(TransferSide::getStore))
                .forEach(side -> transferByKey.compute(
                        new Key(
                                Math.min(side.getStore(), side.getOtherStore()),
                                Math.max(side.getStore(), side.getOtherStore()),
                                side.getReference()),
                        (_, earlier) -> ofSides(
                                side,
                                earlier == null ? createEmptyCounterpart(side) : earlier.getSide(side.getOtherStore()),
                                prunedTimeMsByStore,
                                lostTimeMsByStore)));
        return List.copyOf(transferByKey.values());
    }

    /** Returns whether the sides differ, unless the goods may be in transit, all operations of both sides are pruned, or some may be lost. */
    boolean isDiscrepancy(long nowMs) {
        boolean isInTransit = isUnreceived() && nowMs - getLastTimeMs() < MAX_TRANSIT_TIME_MS;
        boolean isPruned = sender.getOperationsCount() + receiver.getOperationsCount() == 0;
        return !isInTransit
                && !isPruned
                && !mayLackOperations
                && !listDifferingItemKeys().isEmpty();
    }

    List<Long> listDifferingItemKeys() {
        return Stream.of(
                        sender.getOutflowsMap().keySet(),
                        receiver.getOutflowsMap().keySet())
                .flatMap(Collection::stream)
                .filter(key -> sender.getOutflowsOrDefault(key, 0) != -receiver.getOutflowsOrDefault(key, 0))
                .distinct()
                .sorted()
                .toList();
    }

    Discrepancy describeDiscrepancy(LongFunction<String> skuOfKey) {
        String kind = isUnreceived()
                ? "transfer_overdue"
                : sender.getOutflowsCount() == 0 ? "transfer_not_sent" : "transfer_mismatch";
        return new Discrepancy.UnmatchedTransfer(
                kind,
                sender.getStore(),
                receiver.getStore(),
                sender.getReference(),
                listDifferingItemKeys().stream()
                        .map(key -> new Discrepancy.TransferLine(
                                skuOfKey.apply(key),
                                sender.getOutflowsOrDefault(key, 0),
                                -receiver.getOutflowsOrDefault(key, 0)))
                        .toList(),
                Stream.concat(sender.getOperationsList().stream(), receiver.getOperationsList().stream())
                        .map(operation -> new Discrepancy.OperationReference(
                                operation.getStore(),
                                operation.getTill(),
                                operation.getSequence(),
                                operation.getType()))
                        .toList(),
                ApiValues.formatTime(getLastTimeMs()),
                prunedTimeMs == null ? null : ApiValues.formatTime(prunedTimeMs));
    }

    private boolean isUnreceived() {
        return receiver.getOutflowsCount() == 0
                && sender.getOutflowsMap().values().stream().allMatch(quantity -> quantity > 0);
    }

    private long getLastTimeMs() {
        return Math.max(sender.getLastTimeMs(), receiver.getLastTimeMs());
    }

    private TransferSide getSide(int store) {
        return sender.getStore() == store ? sender : receiver;
    }

    private static Transfer ofSides(
            TransferSide first,
            TransferSide second,
            Map<Integer, Long> prunedTimeMsByStore,
            Map<Integer, Long> lostTimeMsByStore) {
        Long prunedTimeMs = findLatestTimeMs(first, second, prunedTimeMsByStore);
        Long lostTimeMs = findLatestTimeMs(first, second, lostTimeMsByStore);
        boolean mayLackOperations = lostTimeMs != null
                && Stream.of(first, second)
                        .anyMatch(side -> side.getOperationsCount() > 0
                                && side.getFirstTimeMs() <= lostTimeMs + MAX_TRANSIT_TIME_MS);
        return sumOutflows(first) > sumOutflows(second)
                ? new Transfer(first, second, prunedTimeMs, mayLackOperations)
                : new Transfer(second, first, prunedTimeMs, mayLackOperations);
    }

    private static @Nullable Long findLatestTimeMs(
            TransferSide first, TransferSide second, Map<Integer, Long> timeMsByStore) {
        return Stream.of(first, second)
                .map(side -> timeMsByStore.get(side.getStore()))
                .filter(Objects::nonNull)
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    private static double sumOutflows(TransferSide side) {
        return side.getOutflowsMap().values().stream()
                .mapToDouble(Long::doubleValue)
                .sum();
    }

    private static TransferSide createEmptyCounterpart(TransferSide side) {
        return side.toBuilder()
                .setStore(side.getOtherStore())
                .setOtherStore(side.getStore())
                .clearOutflows()
                .clearOperations()
                .build();
    }
}
