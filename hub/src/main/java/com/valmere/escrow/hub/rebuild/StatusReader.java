package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.SkuCache;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.hub.wire.UncertainItem;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.HistoryEnd;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import com.valmere.escrow.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Derives a store's {@link SalvageStatus}. Confined to the event loop. */
record StatusReader(NodeContext context, StoreSessions sessions, ArchiveStorage storage, SkuCache skus) {
    private static final int MAX_GAP_SUM_COUNT = 100;

    /** The parts that need a scan of the history. */
    private record Scan(List<String> pendingSkus, List<Long> uncertainKeys, List<Long> stampPositions) {}

    CompletableFuture<SalvageStatus> readStatus(int store) {
        CompletableFuture<HistoryEnd> historyEnd = storage.readHistoryEnd(store);
        return sessions.readBranches(store).thenCompose(shards -> {
            ArchivedHistory history = new ArchivedHistory(storage, storage.getExtents(store, 0, Long.MAX_VALUE));
            return context.loop()
                    .runInBackground(() -> scanHistory(shards, history))
                    .thenCompose(scan -> {
                        Map<Long, Long> gapSums = sumGaps(shards);
                        LongArrayList itemKeys = new LongArrayList(scan.uncertainKeys());
                        gapSums.keySet().stream().filter(Keys::isItem).forEach(key -> itemKeys.add(key.longValue()));
                        return skus.loadSkus(itemKeys)
                                .thenCombine(
                                        historyEnd,
                                        (skuOfKey, end) -> createStatus(shards, end, scan, gapSums, skuOfKey));
                    });
        });
    }

    private static Scan scanHistory(List<MergedBranches> shards, ArchivedHistory history) throws IOException {
        List<UncertainItem> items = shards.stream()
                .flatMap(shard -> shard.getMergedHistory().getUncertainItemsList().stream())
                .toList();
        List<PendingDeliveryLine> lines = shards.getFirst().getSession().getIsRetired()
                ? new PendingLineScanner().findUnbookedLines(shards, history)
                : List.of();
        List<Long> stampPositions = new ArrayList<>();
        for (MergedBranches shard : shards) {
            for (MergedRange range : MergedRanges.listRanges(shard)) {
                if (MergedRanges.isVersion1Gap(range)) {
                    stampPositions.add(
                            MergedRanges.findLastOperation(range, history).getPosition());
                }
            }
        }
        return new Scan(
                lines.stream().map(PendingDeliveryLine::getSku).distinct().toList(),
                StockRevision.selectUncounted(items, history).stream()
                        .map(UncertainItem::getKey)
                        .toList(),
                stampPositions);
    }

    private static Map<Long, Long> sumGaps(List<MergedBranches> shards) {
        Map<Long, Long> changeByKey = new TreeMap<>();
        shards.stream()
                .flatMap(shard -> shard.getMergedHistory().getRangesList().stream())
                .forEach(range -> KeySumsReader.forEach(range.getGapSums(), sum -> {
                    if (changeByKey.size() < MAX_GAP_SUM_COUNT || changeByKey.containsKey(sum.key)) {
                        changeByKey.merge(sum.key, sum.credited - sum.spent, Math::addExact);
                    }
                }));
        return changeByKey;
    }

    private static SalvageStatus createStatus(
            List<MergedBranches> shards,
            HistoryEnd end,
            Scan scan,
            Map<Long, Long> gapSums,
            LongFunction<String> skuOfKey) {
        MergedBranches homeShard =
                shards.get(Keys.getHomeShard(shards.getFirst().getSession().getStore(), shards.size()) - 1);
        EventStamp lastOperation = end.getLastOperation();
        Set<Long> positions = new TreeSet<>(scan.stampPositions());
        positions.add(lastOperation.getPosition());
        for (MergedBranches shard : shards) {
            positions.add(shard.getCursorEvent().getPosition());
            MergedRanges.listRanges(shard)
                    .forEach(range -> positions.addAll(List.of(
                            range.getLastPosition(),
                            range.getConfirmedPosition(),
                            range.getLastOperation().getPosition())));
        }
        Set<String> logIds = new TreeSet<>(listSalvagedLogIds(shards.getFirst()));
        shards.forEach(shard -> logIds.retainAll(listSalvagedLogIds(shard)));
        return new SalvageStatus(
                end.getPosition(),
                lastOperation.getPosition(),
                lastOperation.getRecordedAtMs(),
                shards.stream().map(SalvageStatus.ShardSession::of).toList(),
                List.copyOf(positions),
                MergedRanges.listRanges(homeShard).stream()
                        .map(MergedRange::getArchivedPosition)
                        .toList(),
                scan.pendingSkus(),
                List.copyOf(logIds),
                homeShard.getMergedHistory().getUnconfirmedOperationsList().stream()
                        .map(SalvageStatus.Unconfirmed::of)
                        .toList(),
                scan.uncertainKeys().stream().map(skuOfKey::apply).toList(),
                gapSums.entrySet().stream()
                        .map(sum -> new SalvageStatus.GapSum(describeKey(sum.getKey(), skuOfKey), sum.getValue()))
                        .toList());
    }

    private static String describeKey(long key, LongFunction<String> skuOfKey) {
        if (Keys.isItem(key)) {
            return "item " + skuOfKey.apply(key);
        }
        return Keys.isAccount(key) ? "account " + Keys.formatAccount(key) : "gift_card " + Long.toHexString(key);
    }

    /** Omits the logs of a salvage if a later merge found a shorter history, because the archive has then lost their operations. */
    private static List<String> listSalvagedLogIds(MergedBranches shard) {
        List<String> logIds = new ArrayList<>();
        long minLaterPosition = Long.MAX_VALUE;
        for (StoreRebuild rebuild : shard.getRebuildsList().reversed()) {
            if (rebuild.getRestartPoint().getArchivedPosition() <= minLaterPosition) {
                minLaterPosition = rebuild.getRestartPoint().getArchivedPosition();
                logIds.addAll(rebuild.getRestartPoint().getSalvagedLogIdsList());
            }
        }
        return logIds;
    }
}
