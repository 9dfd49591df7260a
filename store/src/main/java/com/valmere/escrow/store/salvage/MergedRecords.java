package com.valmere.escrow.store.salvage;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.ImportDependencies.MergedRecord;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.StockChanges;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.StoreState;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Derives the stock records that the shards had when the store last heard from them. An import row that it never received met those. */
final class MergedRecords {
    private final long[] mergedPositions;
    /** Without the records that an import row is known to have replaced. */
    private final Long2LongOpenHashMap stockByKey = new Long2LongOpenHashMap();

    /** Copies what it needs of {@code state}, so {@link #listRecords} may run on another thread. */
    MergedRecords(StoreState state) {
        mergedPositions = new long[state.getShardCount()];
        for (int shard = 1; shard <= mergedPositions.length; shard++) {
            mergedPositions[shard - 1] = state.getSession(shard).getMergedPosition();
            for (int index = 0; index < state.getCatalog().getItemCount(shard); index++) {
                long key = Keys.ofItem(index, shard, mergedPositions.length);
                stockByKey.put(key, state.getStockRecords().getStock(key));
            }
        }
        state.listReplacedRecords()
                .forEach(rows -> rows.getKeysList().forEach(key -> stockByKey.remove(key.longValue())));
    }

    /** Returns the records that operations after {@code afterPosition} have changed, and that the store has not counted since. */
    List<MergedRecord> listRecords(LogReader reader, long afterPosition) throws IOException {
        Long2LongAVLTreeMap mergedChangeByKey = new Long2LongAVLTreeMap();
        Long2LongOpenHashMap laterChangeByKey = new Long2LongOpenHashMap();
        reader.scanRecords(Math.max(afterPosition, reader.getStartPosition()), reader.getEndPosition(), record -> {
            RequestCodec.decodeAccepted(record).ifPresent(recorded -> {
                // Below version 3, a store does not keep the records that rows have replaced.
                if (recorded.request().operation() instanceof Operation.Count
                        || record.getOutcome().getFormatVersion() < FormatVersion.V3) {
                    recorded.getLines().forEach(line -> stockByKey.remove(line.itemKey()));
                }
                StockChanges.forEachChange(
                        recorded,
                        (key, change) -> (record.getPosition() <= getMergedPosition(key)
                                        ? mergedChangeByKey
                                        : laterChangeByKey)
                                .mergeLong(key, change, Long::sum));
            });
            return true;
        });
        // The shard may have merged the later operations too, so their items are uncertain.
        laterChangeByKey.keySet().forEach((long key) -> mergedChangeByKey.putIfAbsent(key, 0L));
        boolean mayBackupPrecedeUpgrade = afterPosition < findUpgradePosition(reader);
        return mergedChangeByKey
                .keySet()
                .longStream()
                .filter(stockByKey::containsKey)
                .mapToObj(key -> new MergedRecord(
                        key,
                        stockByKey.get(key) - laterChangeByKey.get(key),
                        mergedChangeByKey.get(key),
                        getMergedPosition(key),
                        mayBackupPrecedeUpgrade))
                .filter(record -> record.change() != 0 || laterChangeByKey.containsKey(record.itemKey()))
                .toList();
    }

    /** Returns the position of the first outcome of format version 3, or 0 if the log has no outcome of an earlier version. */
    private static long findUpgradePosition(LogReader reader) throws IOException {
        AtomicLong position = new AtomicLong();
        reader.scanRecords(reader.getStartPosition(), reader.getEndPosition(), record -> {
            boolean isVersion3 = record.getOutcome().getFormatVersion() >= FormatVersion.V3;
            if (record.hasOutcome() && !isVersion3) {
                position.set(Long.MAX_VALUE);
            } else if (isVersion3) {
                position.accumulateAndGet(record.getPosition(), Math::min);
            }
            return !isVersion3;
        });
        return position.get();
    }

    private long getMergedPosition(long key) {
        return mergedPositions[Keys.getShard(key, mergedPositions.length) - 1];
    }
}
