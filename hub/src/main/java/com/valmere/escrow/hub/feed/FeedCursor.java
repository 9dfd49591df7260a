package com.valmere.escrow.hub.feed;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.wire.ExportPart;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.FeedPart;
import com.valmere.escrow.hub.wire.FeedPosition;
import com.valmere.escrow.hub.wire.FeedPositionOrBuilder;
import com.valmere.escrow.hub.wire.FeedQuery;
import com.valmere.escrow.hub.wire.PositionsByShard;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.Problem;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a consumer has read each source: a position for each store, and an entry for each shard. Both are the same at
 * every hub, so no hub keeps state for a consumer. Its text has a checksum, because a truncated one would repeat entries.
 */
final class FeedCursor {
    private static final String VERSION_PREFIX = "1.";
    private static final String SPARSE_VERSION_PREFIX = "2.";

    /** Up to this size a dense cursor fits in a request line. */
    private static final int MAX_DENSE_BYTES = 11_000;

    private final FeedPosition.Builder state;

    private FeedCursor(FeedPosition.Builder state) {
        this.state = state;
    }

    /** Returns the cursor {@code after}, or the start of {@code sources} if it is absent or "0". */
    static FeedCursor parseCursor(@Nullable String after, @Nullable String sources, int shardCount) {
        FeedPosition.Builder start = parseSources(Objects.requireNonNullElse(sources, "all"), shardCount);
        if (after == null || after.equals("0")) {
            return new FeedCursor(start);
        }
        FeedPosition state = decodeState(after);
        if (!isInRange(state, shardCount)) {
            throw createCursorProblem();
        }
        if (sources != null && !hasSameSources(state, start)) {
            if (state.getEntryIdsCount() == 0 || state.getLastStore() == 0) {
                throw Problem.ofInvalidField("sources", "must be absent, or the same as on the first page");
            }
            return new FeedCursor(state.toBuilder()).selectSources(start);
        }
        return new FeedCursor(state.toBuilder());
    }

    /**
     * Records the chain in this cursor, and returns it. Another chain's positions would skip operations.
     *
     * @param chainFingerprint 0 if unknown, which neither checks nor changes the cursor
     * @throws Problem if another chain issued this cursor
     */
    FeedCursor bindToChain(long chainFingerprint) {
        if (state.getChainFingerprint() == 0) {
            state.setChainFingerprint(chainFingerprint);
        } else if (chainFingerprint != 0 && chainFingerprint != state.getChainFingerprint()) {
            throw createCursorProblem();
        }
        return this;
    }

    private static boolean hasSameSources(FeedPositionOrBuilder first, FeedPositionOrBuilder second) {
        return first.getFirstStore() == second.getFirstStore()
                && first.getLastStore() == second.getLastStore()
                && first.getEntryIdsCount() == second.getEntryIdsCount();
    }

    /**
     * Returns the cursor of all sources that follows the shards' {@code cuts}. A store reports to each shard separately, so the cuts may
     * differ in its position. If {@code isExport}, the cursor starts at the lowest and records the others; otherwise at the highest.
     */
    static FeedCursor ofCuts(List<ExportPart.Cut> cuts, boolean isExport) {
        FeedPosition.Builder state = FeedPosition.newBuilder().setFirstStore(1).setLastStore(Limits.MAX_STORE_COUNT);
        int storeLimit = 0;
        for (ExportPart.Cut cut : cuts) {
            state.addEntryIds(cut.getEntryId())
                    .addEntryTimesMs(cut.getEntryTimeMs())
                    .addRestoreTimesMs(cut.getLossyRestoreTimeMs());
            storeLimit = Math.max(storeLimit, cut.getPositions().getPositionsCount());
        }
        for (int store = 1; store < storeLimit; store++) {
            PositionsByShard.Builder positions = PositionsByShard.newBuilder();
            for (ExportPart.Cut cut : cuts) {
                positions.addPositions(
                        store < cut.getPositions().getPositionsCount()
                                ? cut.getPositions().getPositions(store)
                                : 0);
            }
            long lowest = Collections.min(positions.getPositionsList());
            long highest = Collections.max(positions.getPositionsList());
            state.addPositions(isExport ? lowest : highest);
            if (isExport && lowest < highest) {
                state.putExportedPositions(store, positions.build());
            }
        }
        return new FeedCursor(state);
    }

    /** Returns the part of this cursor of all sources that follows the sources of the empty cursor {@code start}. */
    private FeedCursor selectSources(FeedPosition.Builder start) {
        FeedCursor selected = new FeedCursor(start.addAllRestoreTimesMs(state.getRestoreTimesMsList())
                .setChainFingerprint(state.getChainFingerprint()));
        for (int index = 0; index < start.getEntryIdsCount(); index++) {
            start.setEntryIds(index, state.getEntryIds(index)).setEntryTimesMs(index, state.getEntryTimesMs(index));
        }
        streamStores()
                .filter(store -> store >= start.getFirstStore() && store <= start.getLastStore())
                .forEach(store -> {
                    selected.setPosition(store, getPosition(store), getReadPosition(store));
                    if (state.containsExportedPositions(store)) {
                        start.putExportedPositions(store, state.getExportedPositionsOrThrow(store));
                    }
                });
        return selected;
    }

    String formatCursor() {
        FeedPosition dense = state.build();
        FeedPosition sparse = dense.getSerializedSize() > MAX_DENSE_BYTES ? omitZeroPositions(dense) : dense;
        return sparse.getSerializedSize() < dense.getSerializedSize()
                ? encodeState(SPARSE_VERSION_PREFIX, sparse.toByteString())
                : encodeState(VERSION_PREFIX, dense.toByteString());
    }

    /** Returns the number of shards whose entries the consumer follows: all or none. */
    int getShardCount() {
        return state.getEntryIdsCount();
    }

    long getEntryId(int shard) {
        return state.getEntryIds(shard - 1);
    }

    boolean isLastRead(int shard, FeedEntry entry) {
        return entry.getId() == getEntryId(shard) && entry.getRecordedAtMs() == state.getEntryTimesMs(shard - 1);
    }

    void setLastRead(int shard, FeedEntry entry) {
        state.setEntryIds(shard - 1, entry.getId()).setEntryTimesMs(shard - 1, entry.getRecordedAtMs());
    }

    int getFirstStore() {
        return state.getFirstStore();
    }

    int getLastStore() {
        return state.getLastStore();
    }

    int getNextStore() {
        return Math.max(state.getNextStore(), getFirstStore());
    }

    void setNextStore(int store) {
        state.setNextStore(store);
    }

    long getPosition(int store) {
        int index = store - getFirstStore();
        return index < state.getPositionsCount() ? state.getPositions(index) : 0;
    }

    /** Returns the last position that the consumer has read. It exceeds {@link #getPosition} only after a lossy restore. */
    long getReadPosition(int store) {
        return getPosition(store) + getRewoundCount(state, store - getFirstStore());
    }

    private static long getRewoundCount(FeedPositionOrBuilder state, int index) {
        return index < state.getRewoundCountsCount() ? state.getRewoundCounts(index) : 0;
    }

    void advancePositions(FeedPart part) {
        StorePositions positions = part.getPositions();
        for (int i = 0; i < positions.getStoresCount(); i++) {
            int store = positions.getStores(i);
            setPosition(store, positions.getPositions(i), getReadPosition(store));
            if (state.containsExportedPositions(store)
                    && Collections.max(state.getExportedPositionsOrThrow(store).getPositionsList())
                            <= getPosition(store)) {
                state.removeExportedPositions(store);
            }
        }
        part.getUnfilteredStoresList().forEach(store -> setPosition(store, getPosition(store), 0));
        if (state.getRewoundCountsList().stream().allMatch(count -> count == 0)) {
            state.clearRewoundCounts();
        }
    }

    private void setPosition(int store, long position, long readPosition) {
        int index = store - getFirstStore();
        while (state.getPositionsCount() <= index) {
            state.addPositions(0);
        }
        state.setPositions(index, position);
        long rewoundCount = Math.max(0, readPosition - position);
        if (rewoundCount != getRewoundCount(state, index)) {
            while (state.getRewoundCountsCount() <= index) {
                state.addRewoundCounts(0);
            }
            state.setRewoundCounts(index, rewoundCount);
        }
    }

    /** Returns the followed stores, up to the last one that has a position. */
    IntStream streamStores() {
        return IntStream.range(getFirstStore(), getFirstStore() + state.getPositionsCount());
    }

    /**
     * Moves the stores of {@code shard} to their start if it has had a lossy restore that this cursor has not seen, and returns whether any
     * position changed. Such a restore may have put other operations at positions that were read.
     */
    boolean applyLossyRestore(int shard, int shardCount, long restoreTimeMs) {
        if (restoreTimeMs <= (shard <= state.getRestoreTimesMsCount() ? state.getRestoreTimesMs(shard - 1) : 0)) {
            return false;
        }
        while (state.getRestoreTimesMsCount() < shard) {
            state.addRestoreTimesMs(0);
        }
        state.setRestoreTimesMs(shard - 1, restoreTimeMs);
        streamStores()
                .filter(store -> Keys.getHomeShard(store, shardCount) == shard)
                .forEach(state::removeExportedPositions);
        int[] readStores = streamStores()
                .filter(store -> Keys.getHomeShard(store, shardCount) == shard && getPosition(store) > 0)
                .toArray();
        Arrays.stream(readStores).forEach(store -> setPosition(store, 0, getReadPosition(store)));
        return readStores.length > 0;
    }

    /** Returns the 409 that tells a consumer to continue from this cursor. */
    Problem createRestoreProblem() {
        return new Problem(
                        409,
                        "ledger_restored",
                        "the hubs were restored without a repository, and may lack entries which this cursor has read; reload the balances, and continue with cursor, which reads those sources again")
                .addMember("cursor", formatCursor());
    }

    FeedQuery createQuery(int firstStore, int lastStore, int limit) {
        List<Long> positions = state.getPositionsList();
        int firstIndex = Math.min(firstStore - getFirstStore(), positions.size());
        FeedQuery.Builder query = FeedQuery.newBuilder();
        streamStores()
                .filter(store -> getReadPosition(store) > getPosition(store))
                .forEach(store -> query.putReadPositions(store, getReadPosition(store)));
        return query.setFirstStore(firstStore)
                .setLastStore(lastStore)
                .addAllPositions(positions.subList(firstIndex, positions.size()))
                .putAllExportedPositions(state.getExportedPositionsMap())
                .setLimit(limit)
                .build();
    }

    private static FeedPosition.Builder parseSources(String sources, int shardCount) {
        FeedPosition.Builder state = FeedPosition.newBuilder().setFirstStore(1);
        boolean isAll = sources.equals("all");
        if (isAll || sources.equals("hub")) {
            List<Long> zeros = Collections.nCopies(shardCount, 0L);
            return state.addAllEntryIds(zeros)
                    .addAllEntryTimesMs(zeros)
                    .setLastStore(isAll ? Limits.MAX_STORE_COUNT : 0);
        }
        String[] bounds = sources.split("-", 2);
        try {
            long first = HttpRequest.parseInteger("sources", bounds[0], 1, Limits.MAX_STORE_COUNT);
            long last = HttpRequest.parseInteger("sources", bounds[bounds.length - 1], first, Limits.MAX_STORE_COUNT);
            return state.setFirstStore((int) first).setLastStore((int) last);
        } catch (Problem _) {
            throw Problem.ofInvalidField(
                    "sources", "must be \"all\", \"hub\", a store, or a range of stores such as 1-200");
        }
    }

    /** Any client can compute the checksum, so the fields need validation too. */
    private static boolean isInRange(FeedPosition state, int shardCount) {
        return IntStream.of(state.getFirstStore() - 1, state.getLastStore(), state.getNextStore())
                        .allMatch(store -> store >= 0 && store <= Limits.MAX_STORE_COUNT)
                && state.getFirstStore() <= state.getLastStore() + 1
                && state.getNextStore() <= state.getLastStore()
                && (state.getEntryIdsCount() == 0 || state.getEntryIdsCount() == shardCount)
                && state.getOmittedCountsCount() == 0
                && state.getExportedPositionsMap().values().stream()
                        .allMatch(positions -> positions.getPositionsCount() == shardCount)
                && state.getEntryTimesMsCount() == state.getEntryIdsCount()
                && Stream.of(state.getPositionsList(), state.getEntryIdsList(), state.getRewoundCountsList())
                        .flatMap(List::stream)
                        .allMatch(value -> value >= 0);
    }

    /** Makes the size depend on the number of stores, and not on the highest store number. */
    private static FeedPosition omitZeroPositions(FeedPosition dense) {
        FeedPosition.Builder sparse = dense.toBuilder().clearPositions().clearRewoundCounts();
        int nextIndex = 0;
        for (int index = 0; index < dense.getPositionsCount(); index++) {
            if (dense.getPositions(index) != 0 || getRewoundCount(dense, index) != 0) {
                if (index < dense.getRewoundCountsCount()) {
                    sparse.addRewoundCounts(dense.getRewoundCounts(index));
                }
                sparse.addOmittedCounts(index - nextIndex).addPositions(dense.getPositions(index));
                nextIndex = index + 1;
            }
        }
        return sparse.build();
    }

    private static FeedPosition restoreZeroPositions(FeedPosition sparse) {
        if (sparse.getOmittedCountsCount() != sparse.getPositionsCount()) {
            throw createCursorProblem();
        }
        FeedPosition.Builder dense =
                sparse.toBuilder().clearPositions().clearOmittedCounts().clearRewoundCounts();
        for (int index = 0; index < sparse.getPositionsCount(); index++) {
            int omittedCount = sparse.getOmittedCounts(index);
            if (omittedCount < 0 || omittedCount >= Limits.MAX_STORE_COUNT - dense.getPositionsCount()) {
                throw createCursorProblem();
            }
            dense.addAllPositions(Collections.nCopies(omittedCount, 0L)).addPositions(sparse.getPositions(index));
            if (index < sparse.getRewoundCountsCount()) {
                dense.addAllRewoundCounts(Collections.nCopies(omittedCount, 0L))
                        .addRewoundCounts(sparse.getRewoundCounts(index));
            }
        }
        return dense.build();
    }

    private static String encodeState(String versionPrefix, ByteString bytes) {
        return versionPrefix + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.toByteArray()) + "."
                + Integer.toHexString(computeChecksum(bytes));
    }

    private static FeedPosition decodeState(String text) {
        String[] parts = text.split("\\.", -1);
        try {
            ByteString bytes = ByteString.copyFrom(Base64.getUrlDecoder().decode(parts[parts.length / 2]));
            if (encodeState(VERSION_PREFIX, bytes).equals(text)) {
                return FeedPosition.parseFrom(bytes);
            }
            if (encodeState(SPARSE_VERSION_PREFIX, bytes).equals(text)) {
                return restoreZeroPositions(FeedPosition.parseFrom(bytes));
            }
        } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
            // Reported below, like a wrong checksum.
        }
        throw createCursorProblem();
    }

    private static Problem createCursorProblem() {
        return Problem.ofInvalidField("after", "must be the whole cursor of an earlier page of this chain's feed");
    }
}
