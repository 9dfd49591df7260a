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
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Returns each gift-card slice that is unchanged between two scans to the pool. The hubs never reclaim such a slice, so while this
 * store is cut off, no other could spend it. Soft state of the leader. journal/members.md compares the alternatives.
 */
final class GiftCardReleaser {
    private static final long SCAN_INTERVAL_MS = 15_000;

    /** Bounds the delay of a sale behind one command. A store that has just been upgraded holds every card that it has issued. */
    private static final int MAX_COMMAND_KEY_COUNT = 1_000;

    private final EventLoop loop;
    private final StoreState state;
    private final Committer committer;
    private final LongArrayList idleKeys = new LongArrayList();
    private Long2LongMap sliceByKey = Long2LongMaps.EMPTY_MAP;
    private long nextScanTimeMs;

    GiftCardReleaser(EventLoop loop, StoreState state, Committer committer) {
        this.loop = loop;
        this.state = state;
        this.committer = committer;
        this.nextScanTimeMs = loop.getMonotonicTimeMs();
    }

    void releaseIdleSlices() {
        if (!state.supports(FormatFeature.IDLE_GIFT_CARD_RELEASES) || state.isSuperseded()) {
            return;
        }
        if (loop.getMonotonicTimeMs() >= nextScanTimeMs) {
            scanSlices();
        }
        KeyQuantities.Builder slices = KeyQuantities.newBuilder();
        while (!idleKeys.isEmpty() && slices.getKeysCount() < MAX_COMMAND_KEY_COUNT) {
            long key = idleKeys.popLong();
            if (state.getSessionOfKey(key).getMode() == Mode.CONNECTED) {
                slices.addKeys(key).addQuantities(sliceByKey.get(key));
            }
        }
        if (slices.getKeysCount() > 0) {
            committer.submitCommand(StoreCommand.newBuilder().setReleaseGiftCards(slices));
        }
    }

    private void scanSlices() {
        nextScanTimeMs = loop.getMonotonicTimeMs() + SCAN_INTERVAL_MS;
        Long2LongMap previousSlices = sliceByKey;
        sliceByKey = new Long2LongOpenHashMap();
        idleKeys.clear();
        state.getSlices().streamGiftCardKeys().forEach(key -> {
            long slice = state.getSlices().getSlice(key);
            sliceByKey.put(key, slice);
            if (previousSlices.get(key) == slice) {
                idleKeys.add(key);
            }
        });
    }
}
