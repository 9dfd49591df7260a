package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.StockHistory;
import com.valmere.escrow.protocol.StockHistory.Count;
import com.valmere.escrow.protocol.StockHistory.Event;
import com.valmere.escrow.protocol.StockHistory.Fill;
import com.valmere.escrow.protocol.StockHistory.Find;
import com.valmere.escrow.protocol.StockHistory.Movement;
import com.valmere.escrow.protocol.StockHistory.Run;
import com.valmere.escrow.protocol.StockHistory.Step;
import com.valmere.escrow.protocol.StockHistory.Sums;
import com.valmere.escrow.protocol.StockRecord.Details;
import com.valmere.escrow.store.wire.StockDetailsImage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of the stock records that only counts, deliveries, write-offs and finds create. Every imported item has an entry, which
 * is kept encoded because its objects take four times the memory. A snapshot copies one table. Confined to the event loop.
 */
final class StockDetails {
    /** @param closedFound the found units that precede the last count, and use up the found limit until it is merged */
    record Entry(Details details, CountTime countTime, long closedFound) {
        static final Entry EMPTY = new Entry(Details.EMPTY, CountTime.NONE, 0);

        Entry withDetails(Details newDetails) {
            return new Entry(newDetails, countTime, closedFound);
        }

        Entry withCountTime(CountTime newCountTime) {
            return new Entry(details, newCountTime, closedFound);
        }

        Entry withClosedFound(long newClosedFound) {
            return new Entry(details, countTime, newClosedFound);
        }
    }

    /** Above one count of 400,000 items by a till with the longest name. */
    static final long MAX_SIZE_BYTES = 128 << 20;

    /** More than one, so that an expiry frees its memory before every entry has grown again. */
    private static final int SWEPT_KEYS_PER_WRITE = 4;

    private static final int TYPICAL_STEP_SIZE_BYTES = 32;
    private static final long NO_KEY = -1;

    /** Each value is the {@link #expiredPosition} at its creation, a {@link StockDetailsImage} without steps, and the {@link PackedSteps}. Never modified. */
    private final Long2ObjectOpenHashMap<byte[]> bytesByKey = new Long2ObjectOpenHashMap<>();

    private long expiredPosition;
    private long sizeBytes;

    /** The entries that may still hold the steps of the last expiry. */
    private LongArrayList unsweptKeys = new LongArrayList();

    /** The item that was used last. A line of an operation reads and writes its entry several times. */
    private long cachedKey = NO_KEY;

    private Entry cachedEntry = Entry.EMPTY;
    private boolean isCacheDirty;

    Entry getEntry(long itemKey) {
        if (itemKey != cachedKey) {
            flushCache();
            byte[] bytes = bytesByKey.get(itemKey);
            cachedEntry = bytes == null ? Entry.EMPTY : unpackEntry(bytes, expiredPosition);
            cachedKey = itemKey;
        }
        return cachedEntry;
    }

    void putEntry(long itemKey, Entry entry) {
        if (itemKey != cachedKey) {
            flushCache();
        }
        cachedKey = itemKey;
        cachedEntry = entry;
        isCacheDirty = true;
    }

    /** Returns false while an expiry has memory left to free. The result depends on when this node loaded its snapshot. */
    boolean exceedsSize(long maxSizeBytes) {
        return sizeBytes > maxSizeBytes && unsweptKeys.isEmpty();
    }

    /** Takes effect on each entry when it is next read or swept, so that no sale waits for a scan. {@code position} must increase. */
    void expireSteps(long position) {
        flushCache();
        cachedKey = NO_KEY;
        expiredPosition = position;
        unsweptKeys = new LongArrayList(bytesByKey.keySet());
    }

    void readFrom(CodedInputStream input) throws IOException {
        for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
            StockDetailsImage image =
                    input.readMessage(StockDetailsImage.parser(), ExtensionRegistryLite.getEmptyRegistry());
            Entry entry = decodeEntry(
                    image,
                    image.getStepsList().stream().map(StockDetails::decodeStep).toList());
            putBytes(image.getKey(), packEntry(image.getKey(), entry, expiredPosition));
        }
    }

    SnapshotPart captureSnapshot() {
        flushCache();
        Long2ObjectOpenHashMap<byte[]> copy = bytesByKey.clone();
        long position = expiredPosition;
        return output -> {
            long[] keys = copy.keySet()
                    .longStream()
                    .filter(key -> !unpackEntry(copy.get(key), position).equals(Entry.EMPTY))
                    .sorted()
                    .toArray();
            output.writeUInt32NoTag(keys.length);
            for (long key : keys) {
                output.writeMessageNoTag(encodeImage(key, unpackEntry(copy.get(key), position)));
            }
        };
    }

    private void flushCache() {
        if (isCacheDirty) {
            isCacheDirty = false;
            putBytes(cachedKey, packEntry(cachedKey, cachedEntry, expiredPosition));
            sweepEntries();
        }
    }

    private void sweepEntries() {
        for (int count = 0; count < SWEPT_KEYS_PER_WRITE && !unsweptKeys.isEmpty(); count++) {
            long itemKey = unsweptKeys.popLong();
            byte[] bytes = bytesByKey.get(itemKey);
            if (bytes != null) {
                putBytes(itemKey, applyExpiry(itemKey, bytes, expiredPosition));
            }
        }
    }

    private void putBytes(long itemKey, byte @Nullable [] bytes) {
        byte[] oldBytes = bytes == null ? bytesByKey.remove(itemKey) : bytesByKey.put(itemKey, bytes);
        sizeBytes += (bytes == null ? 0 : bytes.length) - (oldBytes == null ? 0 : oldBytes.length);
    }

    /** Returns null if nothing remains of the entry. */
    private static byte @Nullable [] applyExpiry(long itemKey, byte[] bytes, long position) {
        return isExpiryDue(bytes, position) ? packEntry(itemKey, unpackEntry(bytes, position), position) : bytes;
    }

    private static boolean isExpiryDue(byte[] bytes, long position) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getLong() != position;
    }

    /** Returns null for the empty entry. */
    private static byte @Nullable [] packEntry(long itemKey, Entry entry, long position) {
        if (entry.equals(Entry.EMPTY)) {
            return null;
        }
        List<Step> steps = entry.details().history().getSteps();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, (2 + steps.size()) * TYPICAL_STEP_SIZE_BYTES);
        try {
            output.writeFixed64NoTag(position);
            output.writeMessageNoTag(encodeSums(itemKey, entry).build());
            PackedSteps.writeSteps(steps, output);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("writing to memory failed", e);
        }
        return bytes.toByteArray();
    }

    private static StockDetailsImage encodeImage(long itemKey, Entry entry) {
        StockDetailsImage.Builder image = encodeSums(itemKey, entry);
        entry.details().history().getSteps().forEach(step -> encodeStep(step, image.addStepsBuilder()));
        return image.build();
    }

    private static Entry unpackEntry(byte[] bytes, long position) {
        Entry entry;
        try {
            CodedInputStream input = CodedInputStream.newInstance(bytes, Long.BYTES, bytes.length - Long.BYTES);
            entry = decodeEntry(
                    input.readMessage(StockDetailsImage.parser(), ExtensionRegistryLite.getEmptyRegistry()),
                    PackedSteps.readSteps(input));
        } catch (IOException e) {
            throw new IllegalStateException("an encoded stock entry in memory is malformed", e);
        }
        Details details = entry.details();
        return isExpiryDue(bytes, position)
                ? entry.withDetails(details.withHistory(details.history().expireSteps(position)))
                : entry;
    }

    private static StockDetailsImage.Builder encodeSums(long itemKey, Entry entry) {
        Details details = entry.details();
        Sums start = details.history().getStart();
        StockDetailsImage.Builder image = StockDetailsImage.newBuilder()
                .setKey(itemKey)
                .setStartBook(start.book())
                .setStartOpenFound(start.openFound())
                .setStartCoveredFound(start.coveredFound())
                .setStartUnfilled(start.unfilled())
                .setUnfilled(details.unfilled())
                .setOpenFound(details.openFound())
                .setFoundSinceCount(details.foundSinceCount())
                .setClosedFound(entry.closedFound())
                .setCountWallTimeMs(entry.countTime().wallTimeMs())
                .setCountTermStartMs(entry.countTime().termStartMs())
                .setCountMonotonicTimeMs(entry.countTime().monotonicTimeMs());
        if (start.lowestBook() != StockHistory.NO_MINIMUM) {
            image.setStartLowestBook(start.lowestBook());
        }
        return image;
    }

    private static void encodeStep(Step step, StockDetailsImage.Step.Builder image) {
        image.setRunChange(step.run().change()).setRunLowestChange(step.run().lowestChange());
        switch (step.event()) {
            case Count count ->
                image.setPosition(count.position())
                        .getCountBuilder()
                        .setTill(count.identity().till())
                        .setSequence(count.identity().sequence())
                        .setStampMs(count.stampMs())
                        .setQuantity(count.quantity())
                        .setOrdered(count.ordered())
                        .setHasVersion5Effects(count.hasVersion5Effects());
            case Movement movement -> image.setPosition(movement.position()).setMovementChange(movement.change());
            case Fill fill -> image.setFilledQuantity(fill.quantity());
            case Find find ->
                image.getFindBuilder().setBookedQuantity(find.bookedQuantity()).setFinalQuantity(find.finalQuantity());
        }
    }

    private static Step decodeStep(StockDetailsImage.Step image) {
        StockDetailsImage.Count count = image.getCount();
        Event event = switch (image.getEventCase()) {
            case COUNT ->
                new Count(
                        image.getPosition(),
                        new Identity(count.getTill(), count.getSequence()),
                        count.getStampMs(),
                        count.getQuantity(),
                        count.getOrdered(),
                        count.getHasVersion5Effects());
            case MOVEMENT_CHANGE -> new Movement(image.getPosition(), image.getMovementChange());
            case FILLED_QUANTITY -> new Fill(image.getFilledQuantity());
            case FIND ->
                new Find(image.getFind().getBookedQuantity(), image.getFind().getFinalQuantity());
            case EVENT_NOT_SET ->
                throw new IllegalArgumentException("the snapshot has a stock step without an event: " + image);
        };
        return new Step(new Run(image.getRunChange(), image.getRunLowestChange()), event);
    }

    private static Entry decodeEntry(StockDetailsImage image, List<Step> steps) {
        Sums start = new Sums(
                image.getStartBook(),
                image.hasStartLowestBook() ? image.getStartLowestBook() : StockHistory.NO_MINIMUM,
                image.getStartOpenFound(),
                image.getStartCoveredFound(),
                image.getStartUnfilled());
        Details details = new Details(
                new StockHistory(start, steps), image.getOpenFound(), image.getFoundSinceCount(), image.getUnfilled());
        CountTime countTime =
                new CountTime(image.getCountWallTimeMs(), image.getCountTermStartMs(), image.getCountMonotonicTimeMs());
        return new Entry(details, countTime, image.getClosedFound());
    }
}
