package com.valmere.escrow.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.protocol.wire.BookRevision;
import com.valmere.escrow.protocol.wire.CountDifference;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.StockObservation;
import com.valmere.escrow.protocol.wire.VoidedUnits;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Sums events per key for one report. {@link KeySum} defines each sum. */
public final class KeySumsBuilder {
    // The sums' offsets in a row, which are also their bits in the encoded mask.
    static final int SPENT = 0;
    static final int CREDITED = 1;
    static final int RETAINED = 2;
    static final int RELEASED = 3;
    static final int OVERDRAFT = 4;
    static final int UNSOLD = 5;

    /**
     * A flag without a value, which keeps a sale's mask at one byte. The stock change is then {@code credited - spent}.
     */
    static final int CARRIED = 6;

    static final int STANDBY_CHANGE = 7;
    /** Encoded as its difference from {@code credited - spent}. */
    static final int STOCK_CHANGE = 8;

    static final int FOUND = 9;
    static final int UNCOUNTED_FOUND = 10;
    static final int COUNTED = 11;
    static final int COUNTED_STOCK = 12;
    static final int DELIVERED = 13;
    static final int DRAWN = 14;
    static final int DELIVERED_UNITS = 15;
    static final int OPEN_FOUND = 16;
    static final int FOUND_SINCE_COUNT = 17;
    static final int WITHDRAWN = 18;
    static final int COUNT_TOTAL = 19;
    static final int CONNECTED_SPENT = 20;
    static final int COVERED_FOUND = 21;
    static final int SETTLED_SPENT = 22;
    static final int UNSETTLED_DEBIT = 23;
    static final int WRITTEN_OFF = 24;
    static final int OPEN_UNFILLED = 25;
    static final int DRAWN_IN_HAND = 26;
    static final int LAST_DRAW = 27;
    static final int REVERSED = 28;

    private static final int SUM_COUNT = 29;
    private static final int FLAG_MASK = 1 << CARRIED | 1 << COUNTED | 1 << DELIVERED;
    private static final int SIGNED_MASK = 1 << STANDBY_CHANGE | 1 << STOCK_CHANGE | 1 << COUNTED_STOCK | -1 << DRAWN;
    private static final long[] EMPTY_ROW = new long[SUM_COUNT];
    private static final int ABSENT = -1;
    /** The value of {@link #COUNTED} once a stock change has followed the row's last count. */
    private static final int MOVED_SINCE_COUNT = 2;

    private static final int BUFFER_SIZE_BYTES = 256;

    private final Long2IntOpenHashMap rowOffsetByKey = new Long2IntOpenHashMap();
    private final LongArrayList rows = new LongArrayList();
    private final long[] encodedRow = new long[SUM_COUNT];
    private final Long2ObjectOpenHashMap<List<StockObservation>> observationsByKey = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<List<VoidedUnits>> earlierVoidedByKey = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<List<BookRevision>> revisionsByKey = new Long2ObjectOpenHashMap<>();
    private final Long2LongOpenHashMap keptUnitsByKey = new Long2LongOpenHashMap(0);
    private final CountDifferences differences = new CountDifferences();
    private int observationCount;

    public KeySumsBuilder() {
        rowOffsetByKey.defaultReturnValue(ABSENT);
    }

    public int getKeyCount() {
        return rowOffsetByKey.size();
    }

    /** Returns the number of entries that are not summed: differences, revisions, observations and lines of earlier voided sales. */
    public int getObservationCount() {
        return observationCount + differences.getSize();
    }

    public void addSpent(long key, long quantity) {
        addQuantity(key, SPENT, quantity);
    }

    public void addConnectedSpent(long key, long quantity) {
        addQuantity(key, CONNECTED_SPENT, quantity);
    }

    public void addSettledSpent(long key, long quantity) {
        addQuantity(key, SETTLED_SPENT, quantity);
    }

    public void addUnsettledDebit(long key, long quantity) {
        addQuantity(key, UNSETTLED_DEBIT, quantity);
    }

    public void addCredited(long key, long quantity) {
        addQuantity(key, CREDITED, quantity);
    }

    public void addRetained(long key, long quantity) {
        addQuantity(key, RETAINED, quantity);
    }

    public void addReleased(long key, long quantity) {
        addQuantity(key, RELEASED, quantity);
    }

    public void addOverdraft(long key, long quantity) {
        addQuantity(key, OVERDRAFT, quantity);
    }

    public void addReversed(long key, long quantity) {
        addQuantity(key, REVERSED, quantity);
    }

    public void addUnsold(long key, long quantity) {
        addQuantity(key, UNSOLD, quantity);
    }

    public void addWrittenOff(long key, long quantity) {
        addQuantity(key, WRITTEN_OFF, quantity);
    }

    public void addDrawnInHand(long key, long quantity) {
        addQuantity(key, DRAWN_IN_HAND, quantity);
    }

    public void addDrawTime(long key, long timeMs) {
        int offset = getOrAddRow(key) + LAST_DRAW;
        rows.set(offset, Math.max(rows.getLong(offset), timeMs));
    }

    public void addEarlierVoided(long key, long quantity, long salePosition) {
        addEarlierVoided(VoidedUnits.newBuilder()
                .setKey(key)
                .setQuantity(quantity)
                .setSalePosition(salePosition)
                .build());
    }

    public void addRevision(BookRevision revision) {
        getOrAddRow(revision.getKey());
        revisionsByKey
                .computeIfAbsent(revision.getKey(), _ -> new ArrayList<>(1))
                .add(revision);
        observationCount++;
    }

    /** Adds units that a replacement keeps of an order which the shard has merged. They need no position, so each key has one sum. */
    public void addKeptUnits(long key, long quantity) {
        keptUnitsByKey.addTo(key, quantity);
    }

    static boolean isKeptSum(VoidedUnits voided) {
        return voided.getIsKept() && voided.getSalePosition() == 0;
    }

    public void addEarlierVoided(VoidedUnits voided) {
        if (isKeptSum(voided)) {
            addKeptUnits(voided.getKey(), voided.getQuantity());
            return;
        }
        earlierVoidedByKey
                .computeIfAbsent(voided.getKey(), _ -> new ArrayList<>(1))
                .add(voided);
        observationCount++;
    }

    public void addStandbyChange(long key, long quantity) {
        addQuantity(key, STANDBY_CHANGE, quantity);
    }

    /** Also marks the item as carried. */
    public void addStockChange(long key, long quantity) {
        addStockChangeAt(getOrAddRow(key), quantity);
    }

    /** Adds a debit that also lowers the stock record, with one lookup of {@code key}. */
    public void addSpentStock(long key, long quantity) {
        int rowOffset = getOrAddRow(key);
        addAt(rowOffset + SPENT, quantity);
        addStockChangeAt(rowOffset, -quantity);
    }

    private void addStockChangeAt(int rowOffset, long quantity) {
        rows.set(rowOffset + CARRIED, 1);
        addAt(rowOffset + STOCK_CHANGE, quantity);
        if (rows.getLong(rowOffset + COUNTED) != 0) {
            addAt(rowOffset + COUNTED_STOCK, quantity);
            rows.set(rowOffset + COUNTED, MOVED_SINCE_COUNT);
        }
    }

    public void addFoundUnits(long key, long quantity) {
        addQuantity(key, FOUND, quantity);
    }

    /** Also marks the item as carried. */
    public void addEffect(StockEffect effect) {
        int rowOffset = getOrAddRow(effect.itemKey());
        rows.set(rowOffset + CARRIED, 1);
        switch (effect.kind()) {
            case DRAWN -> addAt(rowOffset + DRAWN, effect.quantity());
            case DELIVERED -> addAt(rowOffset + DELIVERED_UNITS, effect.quantity());
            case BOOKED_FOUND -> addStockChangeAt(rowOffset, -effect.quantity());
            case COVERED_FOUND -> {
                addAt(rowOffset + COVERED_FOUND, effect.quantity());
                addStockChangeAt(rowOffset, -effect.quantity());
            }
            case OPEN_FOUND -> addAt(rowOffset + OPEN_FOUND, effect.quantity());
            case FOUND_SINCE_COUNT -> addAt(rowOffset + FOUND_SINCE_COUNT, effect.quantity());
            case WITHDRAWN -> addAt(rowOffset + WITHDRAWN, effect.quantity());
            case COUNT_TOTAL -> addAt(rowOffset + COUNT_TOTAL, effect.quantity());
            case GAIN, LOSS, CLEARED, UNFILLED -> differences.addEffect(effect);
            case OPEN_UNFILLED -> addAt(rowOffset + OPEN_UNFILLED, effect.quantity());
            case ORDERED, FILLED -> {}
        }
    }

    /** Adds a find from before format version 4. Call it after adding the stock change of its sale. */
    public void addFound(StockObservation.Builder find) {
        addObservation(find);
        addQuantity(find.getKey(), FOUND, find.getQuantity());
        addQuantity(find.getKey(), UNCOUNTED_FOUND, find.getQuantity());
    }

    /** The same, for a find without a time and an identity. */
    public void addFound(long key, long quantity) {
        addFound(StockObservation.newBuilder().setKey(key).setQuantity(quantity));
    }

    /** Adds a count from before format version 4. Unlike the sums, this depends on the order of the calls. */
    public void addCount(StockObservation.Builder count) {
        addObservation(count.setIsCount(true).setFollowsMovement(hasMovedSinceCount(getOrAddRow(count.getKey()))));
        setCountedStock(count.getKey(), count.getQuantity());
    }

    /** Returns whether a stock change has followed the row's last count, or the start of the range. */
    private boolean hasMovedSinceCount(int rowOffset) {
        long counted = rows.getLong(rowOffset + COUNTED);
        return counted == 0 ? rows.getLong(rowOffset + CARRIED) != 0 : counted == MOVED_SINCE_COUNT;
    }

    /** Appends {@code observation}, whose prior stock change is relative to the row's current one. */
    private void addObservation(StockObservation.Builder observation) {
        long stockChange = rows.getLong(getOrAddRow(observation.getKey()) + STOCK_CHANGE);
        observation.setPriorStockChange(Math.addExact(stockChange, observation.getPriorStockChange()));
        observationsByKey
                .computeIfAbsent(observation.getKey(), _ -> new ArrayList<>(1))
                .add(observation.build());
        observationCount++;
    }

    private void setCountedStock(long key, long stock) {
        int rowOffset = getOrAddRow(key);
        rows.set(rowOffset + CARRIED, 1);
        rows.set(rowOffset + COUNTED, 1);
        rows.set(rowOffset + COUNTED_STOCK, stock);
        rows.set(rowOffset + UNCOUNTED_FOUND, 0);
    }

    public void markDelivered(long key) {
        rows.set(getOrAddRow(key) + DELIVERED, 1);
    }

    /** Adds the sums of a later range. */
    public void addAll(KeySums sums) {
        KeySumsReader.forEach(sums, this::addSum);
    }

    /** @throws IllegalArgumentException if {@code sums} has observations, whose effect depends on their order */
    public void subtractAll(KeySums sums) {
        if (sums.getObservationsCount() > 0) {
            throw new IllegalArgumentException("cannot subtract " + sums.getObservationsCount() + " observations");
        }
        KeySumsReader.forEach(sums, sum -> addQuantities(sum, -1));
    }

    public void addSum(KeySum sum) {
        int rowOffset = getOrAddRow(sum.key);
        boolean hasMoved = hasMovedSinceCount(rowOffset);
        for (StockObservation observation : sum.listObservations()) {
            StockObservation.Builder copy = observation.toBuilder();
            if (observation.getIsCount()) {
                copy.setFollowsMovement(hasMoved || observation.getFollowsMovement())
                        .clearPrecedesMovement();
                hasMoved = observation.getPrecedesMovement();
            }
            addObservation(copy);
        }
        addQuantities(sum, 1);
        addDrawTime(sum.key, sum.lastDrawMs);
        sum.earlierVoided.forEach(this::addEarlierVoided);
        sum.revisions.forEach(this::addRevision);
        if (sum.isCounted) {
            setCountedStock(sum.key, sum.countedStock);
            if (hasMoved) {
                rows.set(rowOffset + COUNTED, MOVED_SINCE_COUNT);
            }
        }
        if (sum.isDelivered) {
            markDelivered(sum.key);
        }
        addAt(rowOffset + UNCOUNTED_FOUND, sum.uncountedFound);
    }

    private void addQuantities(KeySum sum, int sign) {
        int rowOffset = getOrAddRow(sum.key);
        addAt(rowOffset + SPENT, sign * sum.spent);
        addAt(rowOffset + CREDITED, sign * sum.credited);
        addAt(rowOffset + RETAINED, sign * sum.retained);
        addAt(rowOffset + RELEASED, sign * sum.released);
        addAt(rowOffset + OVERDRAFT, sign * sum.overdraft);
        addAt(rowOffset + REVERSED, sign * sum.reversed);
        addAt(rowOffset + UNSOLD, sign * sum.unsold);
        addAt(rowOffset + STANDBY_CHANGE, sign * sum.standbyChange);
        addAt(rowOffset + FOUND, sign * sum.found);
        addAt(rowOffset + DRAWN, sign * sum.drawn);
        addAt(rowOffset + DELIVERED_UNITS, sign * sum.delivered);
        addAt(rowOffset + OPEN_FOUND, sign * sum.openFound);
        addAt(rowOffset + FOUND_SINCE_COUNT, sign * sum.foundSinceCount);
        addAt(rowOffset + WITHDRAWN, sign * sum.withdrawn);
        addAt(rowOffset + COUNT_TOTAL, sign * sum.countTotal);
        addAt(rowOffset + CONNECTED_SPENT, sign * sum.connectedSpent);
        addAt(rowOffset + COVERED_FOUND, sign * sum.coveredFound);
        addAt(rowOffset + SETTLED_SPENT, sign * sum.settledSpent);
        addAt(rowOffset + UNSETTLED_DEBIT, sign * sum.unsettledDebit);
        addAt(rowOffset + WRITTEN_OFF, sign * sum.writtenOff);
        addAt(rowOffset + OPEN_UNFILLED, sign * sum.unfilled);
        addAt(rowOffset + DRAWN_IN_HAND, sign * sum.drawnInHand);
        if (sum.isCarried) {
            addStockChangeAt(rowOffset, sign * sum.stockChange);
        }
        for (CountDifference difference : sum.differences) {
            differences.addDifference(difference, sign);
        }
    }

    public KeySums build() {
        return buildRanges(1).getFirst();
    }

    /** Splits the sums into {@code rangeCount} consecutive key ranges of equal size. */
    List<KeySums> buildRanges(int rangeCount) {
        long[] flippedKeys = rowOffsetByKey.keySet().toLongArray();
        // Flipping the sign bit makes a signed sort produce unsigned order.
        Arrays.setAll(flippedKeys, i -> flippedKeys[i] ^ Long.MIN_VALUE);
        Arrays.sort(flippedKeys);
        long keyCount = flippedKeys.length;
        return IntStream.range(0, rangeCount)
                .mapToObj(i -> encodeRows(Arrays.copyOfRange(
                        flippedKeys, (int) (keyCount * i / rangeCount), (int) (keyCount * (i + 1) / rangeCount))))
                .toList();
    }

    private KeySums encodeRows(long[] flippedKeys) {
        KeySums.Builder sums = KeySums.newBuilder();
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes, BUFFER_SIZE_BYTES);
        try {
            long previousKey = 0;
            for (long flippedKey : flippedKeys) {
                long key = flippedKey ^ Long.MIN_VALUE;
                output.writeUInt64NoTag(key - previousKey);
                writeSums(output, rowOffsetByKey.get(key));
                if (observationsByKey.containsKey(key)) {
                    writeObservations(sums, key);
                }
                if (earlierVoidedByKey.containsKey(key)) {
                    sums.addAllEarlierVoided(earlierVoidedByKey.get(key));
                }
                if (keptUnitsByKey.containsKey(key)) {
                    sums.addEarlierVoidedBuilder()
                            .setKey(key)
                            .setQuantity(keptUnitsByKey.get(key))
                            .setIsKept(true);
                }
                if (revisionsByKey.containsKey(key)) {
                    sums.addAllRevisions(revisionsByKey.get(key));
                }
                differences.writeDifferences(sums, key);
                previousKey = key;
            }
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return sums.setKeyCount(flippedKeys.length)
                .setRows(bytes.toByteString())
                .build();
    }

    private void writeObservations(KeySums.Builder sums, long key) {
        int lastCountIndex = ABSENT;
        for (StockObservation observation : observationsByKey.get(key)) {
            if (observation.getIsCount()) {
                lastCountIndex = sums.getObservationsCount();
            }
            sums.addObservations(observation);
        }
        if (lastCountIndex != ABSENT && hasMovedSinceCount(rowOffsetByKey.get(key))) {
            sums.getObservationsBuilder(lastCountIndex).setPrecedesMovement(true);
        }
    }

    private void writeSums(CodedOutputStream output, int rowOffset) throws IOException {
        rows.getElements(rowOffset, encodedRow, 0, SUM_COUNT);
        if (encodedRow[CARRIED] != 0) {
            encodedRow[STOCK_CHANGE] -= encodedRow[CREDITED] - encodedRow[SPENT];
        }
        int mask = 0;
        for (int sum = 0; sum < SUM_COUNT; sum++) {
            mask |= encodedRow[sum] == 0 ? 0 : 1 << sum;
        }
        output.writeUInt32NoTag(mask);
        for (mask &= ~FLAG_MASK; mask != 0; mask &= mask - 1) {
            long value = encodedRow[Integer.numberOfTrailingZeros(mask)];
            if ((Integer.lowestOneBit(mask) & SIGNED_MASK) == 0) {
                output.writeUInt64NoTag(value);
            } else {
                output.writeSInt64NoTag(value);
            }
        }
    }

    private void addQuantity(long key, int sum, long quantity) {
        addAt(getOrAddRow(key) + sum, quantity);
    }

    private void addAt(int offset, long quantity) {
        rows.set(offset, Math.addExact(rows.getLong(offset), quantity));
    }

    private int getOrAddRow(long key) {
        int rowOffset = rowOffsetByKey.putIfAbsent(key, rows.size());
        if (rowOffset == ABSENT) {
            rowOffset = rows.size();
            rows.addElements(rowOffset, EMPTY_ROW);
        }
        return rowOffset;
    }
}
