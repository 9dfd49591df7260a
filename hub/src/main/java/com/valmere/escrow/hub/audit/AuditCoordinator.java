package com.valmere.escrow.hub.audit;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.query.SkuCache;
import com.valmere.escrow.hub.wire.AuditCut;
import com.valmere.escrow.hub.wire.AuditRequest;
import com.valmere.escrow.hub.wire.AuditResponse;
import com.valmere.escrow.hub.wire.CompareOptions;
import com.valmere.escrow.hub.wire.PositionsByStore;
import com.valmere.escrow.hub.wire.SessionSlices;
import com.valmere.escrow.hub.wire.ShardAudit;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.SliceDigest;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes the nodes of one hub through the steps of one audit.
 *
 * <p>Each shard's frozen replica says exactly which positions it includes, and the history is summed to those. So the
 * comparison is exact while the chain sells. Confined to the event loop.
 */
final class AuditCoordinator {
    /** Keeps alive the session of a node that has finished a step long before the others. */
    private static final long KEEP_ALIVE_INTERVAL_MS = 2_000;

    static final Duration MAX_CLOCK_DIFFERENCE = Duration.ofHours(1);

    private final NodeContext context;
    private final HistoryClient client;
    private final SkuCache skus;
    private final int hub;
    private final long id;

    AuditCoordinator(NodeContext context, HistoryClient client, SkuCache skus, int hub) {
        this.context = context;
        this.client = client;
        this.skus = skus;
        this.hub = hub;
        this.id = context.random().nextLong();
    }

    /** The future never fails. {@code delayMs} becomes {@code AuditCut.delay_ms}. */
    CompletableFuture<HubAudit> auditHub(int delayMs, CompareOptions options) {
        return runSession((cut, _) -> sumAndCompare(cut.setDelayMs(delayMs), options))
                .exceptionally(this::createError);
    }

    /**
     * Audits what a checkpoint depends on, and the hub's clocks. It omits the keys of unarchived operations, which some cut-off store
     * nearly always has, and the sales behind compensations, which no repair changes. The future never fails.
     */
    CompletableFuture<HubAudit> auditForCheckpoint() {
        long startTimeMs = context.loop().getWallTimeMs();
        return runSession((cut, captures) -> {
                    checkClocks(captures, startTimeMs);
                    return sumAndCompare(
                            cut.clearCompensationCounts().setAcceptsUnarchived(true),
                            CompareOptions.getDefaultInstance());
                })
                .exceptionally(this::createError);
    }

    /** One fast clock would make recent history look old. */
    private void checkClocks(List<AuditResponse> captures, long startTimeMs) {
        for (int shard = 1; shard <= captures.size(); shard++) {
            long timeMs = captures.get(shard - 1).getWallTimeMs();
            if (Math.abs(timeMs - startTimeMs) > MAX_CLOCK_DIFFERENCE.toMillis()) {
                throw new UnavailableException("the clocks of %s (%s) and %s (%s) differ by more than %d minutes"
                        .formatted(
                                context.id(),
                                Instant.ofEpochMilli(startTimeMs),
                                NodeId.ofHub(hub, shard),
                                Instant.ofEpochMilli(timeMs),
                                MAX_CLOCK_DIFFERENCE.toMinutes()));
            }
        }
    }

    private CompletableFuture<HubAudit> sumAndCompare(AuditCut.Builder cut, CompareOptions options) {
        return runStep(AuditRequest.newBuilder().setSum(cut)).thenCompose(sums -> {
            CompareOptions.Builder compare = options.toBuilder();
            if (cut.getAcceptsUnarchived()) {
                compare.setArchivedPositions(Positions.mergeHighest(
                        sums.stream().map(AuditResponse::getPositions).toList()));
            }
            return runStep(AuditRequest.newBuilder().setCompare(compare))
                    .thenCompose(comparisons -> createResult(sums, comparisons));
        });
    }

    private HubAudit createError(Throwable failure) {
        return HubAudit.ofError(hub, Futures.describeFailure(failure));
    }

    /** Moves the audit checkpoint past the blocks that end before {@code timeMs}, and returns their operation count. */
    CompletableFuture<Long> saveCheckpoint(long timeMs, OptionalInt deletionDelayDays) {
        AuditRequest.Builder save = AuditRequest.newBuilder();
        deletionDelayDays.ifPresent(save::setDeletionDelayDays);
        return runSession((cut, _) -> runStep(AuditRequest.newBuilder().setFindPositionsBeforeMs(timeMs))
                .thenCompose(found -> {
                    PositionsByStore positions = chooseCheckpoint(
                            cut, found.stream().map(AuditResponse::getPositions).toList());
                    cut.clearCompensationCounts()
                            .clearEnds()
                            .addAllEnds(Collections.nCopies(context.shardCount(), positions));
                    return runStep(AuditRequest.newBuilder().setSum(cut))
                            .thenCompose(sums -> runStep(save.setSaveCheckpoint(positions))
                                    .thenApply(_ -> sumValues(sums, AuditResponse::getOperationCount)));
                }));
    }

    /** A checkpoint position never decreases, and never exceeds any shard's merged position. */
    private static PositionsByStore chooseCheckpoint(AuditCut.Builder cut, List<PositionsByStore> oldHistoryByNode) {
        long[] positions = new long[Positions.getStoreLimit(cut.getEndsList())];
        Arrays.setAll(
                positions,
                store -> Math.max(
                        Positions.getHighest(cut.getStartsList(), store),
                        Math.min(
                                Positions.getHighest(oldHistoryByNode, store),
                                Positions.getLowest(cut.getEndsList(), store))));
        return Positions.of(positions);
    }

    /** Freezes the hub's replicas, runs {@code steps} with the cut that they include, and releases them. */
    private <T> CompletableFuture<T> runSession(
            BiFunction<AuditCut.Builder, List<AuditResponse>, CompletableFuture<T>> steps) {
        AuditRequest.Builder capture = AuditRequest.newBuilder().setCapture(true);
        EventLoop.Timer keepAlive = context.loop().scheduleRepeatedly(KEEP_ALIVE_INTERVAL_MS, () -> runStep(capture));
        return runStep(capture)
                .thenCompose(captures -> {
                    AuditCut.Builder cut = AuditCut.newBuilder();
                    captures.forEach(shard -> cut.addStarts(shard.getCheckpointPositions())
                            .addEnds(shard.getPositions())
                            .addCompensationCounts(shard.getCompensationCount())
                            .addLedgerIndexes(shard.getLedgerIndex()));
                    return steps.apply(cut, captures);
                })
                .whenComplete((_, _) -> {
                    keepAlive.cancel();
                    runStep(AuditRequest.newBuilder().setClose(true));
                });
    }

    private CompletableFuture<List<AuditResponse>> runStep(AuditRequest.Builder step) {
        AuditRequest request = step.setId(id).build();
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount())
                .mapToObj(shard -> client.runAuditStep(NodeId.ofHub(hub, shard), request)));
    }

    private CompletableFuture<HubAudit> createResult(List<AuditResponse> sums, List<AuditResponse> comparisons) {
        List<ShardAudit> shards =
                comparisons.stream().map(AuditResponse::getShardAudit).toList();
        List<ShardAudit> results = Stream.concat(shards.stream(), sums.stream().map(AuditResponse::getShardAudit))
                .toList();
        List<ShardAudit.Difference> differences = results.stream()
                .flatMap(shard -> shard.getDifferencesList().stream())
                .toList();
        LongArrayList itemKeys = LongArrayList.toList(
                differences.stream().mapToLong(ShardAudit.Difference::getKey).filter(Keys::isItem));
        return skus.loadSkus(itemKeys)
                .exceptionally(_ -> key -> "with key " + key)
                .thenApply(skuOfKey -> new HubAudit(
                        hub,
                        null,
                        sumValues(sums, AuditResponse::getOperationCount),
                        sumValues(shards, ShardAudit::getItemCount),
                        sumValues(shards, ShardAudit::getAccountCount),
                        sumValues(shards, ShardAudit::getGiftCardCount),
                        sumValues(shards, ShardAudit::getPendingGiftCardCount),
                        sumValues(results, ShardAudit::getDifferenceCount),
                        differences.stream()
                                .map(difference -> describeDifference(difference, skuOfKey))
                                .toList(),
                        shards.stream()
                                .flatMap(shard -> shard.getUnbookedStoresList().stream())
                                .distinct()
                                .toList(),
                        List.of(),
                        List.of(),
                        shards.stream()
                                .flatMap(shard -> shard.getSalvagedStoresList().stream())
                                .distinct()
                                .toList(),
                        listSliceDigests(shards)));
    }

    private static HubAudit.Difference describeDifference(
            ShardAudit.Difference difference, LongFunction<String> skuOfKey) {
        long key = difference.getKey();
        String field = difference.getField();
        Long ledgerValue = difference.hasLedgerValue() ? difference.getLedgerValue() : null;
        long historyValue = difference.getHistoryValue();
        if (Keys.isItem(key)) {
            return new HubAudit.Difference("item", skuOfKey.apply(key), field, ledgerValue, historyValue);
        }
        return Keys.isAccount(key)
                ? new HubAudit.Difference("account", Keys.formatAccount(key), field, ledgerValue, historyValue)
                : new HubAudit.Difference("gift_card", Long.toHexString(key), field, ledgerValue, historyValue);
    }

    private static List<SliceDigest> listSliceDigests(List<ShardAudit> shards) {
        List<SliceDigest> digests = new ArrayList<>();
        for (int shard = 1; shard <= shards.size(); shard++) {
            for (SessionSlices slices : shards.get(shard - 1).getSlicesList()) {
                digests.add(new SliceDigest(
                        slices.getStore(),
                        shard,
                        slices.getPosition(),
                        slices.getAppliedDirective(),
                        slices.getDigest()));
            }
        }
        return digests;
    }

    private static <T> long sumValues(List<T> elements, ToLongFunction<T> value) {
        return elements.stream().mapToLong(value).sum();
    }
}
