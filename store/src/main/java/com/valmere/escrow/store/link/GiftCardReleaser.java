package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.StoreCommand;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Returns each gift-card slice that is unchanged between two scans to the pool. The hubs never reclaim such a slice, so while this
 * store is cut off, no other could spend it. Soft state, which every node keeps, so that an election delays no release. journal/members.md compares the alternatives.
 */
public final class GiftCardReleaser {
    private static final long SCAN_INTERVAL_MS = 15_000;

    /** Bounds the delay of a sale behind one command. A store that has just been upgraded holds every card that it has issued. */
    private static final int MAX_COMMAND_KEY_COUNT = 1_000;

    private final EventLoop loop;

    /** Sets, because a scan and several pending commands can each queue one key, and a command must name it once. */
    private final List<LongLinkedOpenHashSet> idleKeysByShard;

    private Long2LongMap sliceByKey = Long2LongMaps.EMPTY_MAP;
    private boolean hasScanned;
    private long nextScanTimeMs;

    public GiftCardReleaser(EventLoop loop, int shardCount) {
        this.loop = loop;
        this.idleKeysByShard =
                Stream.generate(LongLinkedOpenHashSet::new).limit(shardCount).toList();
        this.nextScanTimeMs = loop.getMonotonicTimeMs();
    }

    /** Call it on the leader. The keys of a shard that is not connected wait for the heal. */
    public void releaseIdleSlices(
            StoreState state, Function<StoreCommand.Builder, CompletableFuture<?>> submitCommand) {
        // A leader's first scan must precede the grants of its term.
        scanSlicesIfDue(state);
        if (!state.supports(FormatFeature.IDLE_GIFT_CARD_RELEASES) || state.isSuperseded()) {
            return;
        }
        KeyQuantities.Builder slices = KeyQuantities.newBuilder();
        for (int shard = 1; shard <= idleKeysByShard.size(); shard++) {
            LongLinkedOpenHashSet idleKeys = idleKeysByShard.get(shard - 1);
            while (!idleKeys.isEmpty()
                    && slices.getKeysCount() < MAX_COMMAND_KEY_COUNT
                    && state.getSession(shard).getMode() == Mode.CONNECTED) {
                long key = idleKeys.removeLastLong();
                slices.addKeys(key).addQuantities(sliceByKey.get(key));
            }
        }
        if (slices.getKeysCount() > 0) {
            submitCommand
                    .apply(StoreCommand.newBuilder().setReleaseGiftCards(slices))
                    .thenRun(() -> requeueKeptSlices(state, slices));
        }
    }

    /** The command has no effect on a session that an earlier command has partitioned. */
    private void requeueKeptSlices(StoreState state, KeyQuantities.Builder slices) {
        for (int i = 0; i < slices.getKeysCount(); i++) {
            long key = slices.getKeys(i);
            if (state.getSlices().getSlice(key) == slices.getQuantities(i)) {
                idleKeysByShard.get(state.getShard(key) - 1).add(key);
            }
        }
    }

    /** Call it once the node has caught up. It cannot know the age of the slices in its first scan, so those count as idle. */
    public void scanSlicesIfDue(StoreState state) {
        if (loop.getMonotonicTimeMs() < nextScanTimeMs) {
            return;
        }
        nextScanTimeMs = loop.getMonotonicTimeMs() + SCAN_INTERVAL_MS;
        Long2LongMap previousSlices = sliceByKey;
        sliceByKey = new Long2LongOpenHashMap();
        idleKeysByShard.forEach(LongLinkedOpenHashSet::clear);
        state.getSlices().streamGiftCardKeys().forEach(key -> {
            long slice = state.getSlices().getSlice(key);
            sliceByKey.put(key, slice);
            if (!hasScanned || previousSlices.get(key) == slice) {
                idleKeysByShard.get(state.getShard(key) - 1).add(key);
            }
        });
        hasScanned = true;
    }
}
