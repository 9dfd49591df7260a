package com.valmere.escrow.protocol;

import com.google.protobuf.CodedInputStream;
import com.valmere.escrow.protocol.wire.BookRevision;
import com.valmere.escrow.protocol.wire.CountDifference;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.StockObservation;
import com.valmere.escrow.protocol.wire.VoidedUnits;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Reads what {@link KeySumsBuilder} wrote, one key at a time. */
public final class KeySumsReader {

    /** Twenty-one varints of ten bytes. */
    private static final int MAX_ROW_SIZE_BYTES = 210;

    /** The rows, and two bytes that look like the start of a long varint. */
    private final byte[] bytes;

    private final int sizeBytes;
    private final int keyCount;
    private final Map<Long, List<StockObservation>> observationsByKey;
    private final Map<Long, List<VoidedUnits>> earlierVoidedByKey;
    private final Map<Long, List<CountDifference>> differencesByKey;
    private final Map<Long, List<BookRevision>> revisionsByKey;
    private final boolean hasListsForAnyRow;
    private int offset;
    private int readCount;
    private long key;
    private int mask;

    public KeySumsReader(KeySums sums) {
        this.keyCount = sums.getKeyCount();
        this.observationsByKey = sums.getObservationsCount() == 0
                ? Map.of()
                : sums.getObservationsList().stream().collect(Collectors.groupingBy(StockObservation::getKey));
        this.earlierVoidedByKey = sums.getEarlierVoidedCount() == 0
                ? Map.of()
                : sums.getEarlierVoidedList().stream().collect(Collectors.groupingBy(VoidedUnits::getKey));
        this.differencesByKey = sums.getDifferencesCount() == 0
                ? Map.of()
                : sums.getDifferencesList().stream().collect(Collectors.groupingBy(CountDifference::getKey));
        this.revisionsByKey = sums.getRevisionsCount() == 0
                ? Map.of()
                : sums.getRevisionsList().stream().collect(Collectors.groupingBy(BookRevision::getKey));
        this.hasListsForAnyRow = !differencesByKey.isEmpty() || !revisionsByKey.isEmpty();
        // The rows may be a rope of network buffers, which is slower to decode than to copy.
        this.sizeBytes = sums.getRows().size();
        this.bytes = new byte[sizeBytes + 2];
        sums.getRows().copyTo(bytes, 0);
        Arrays.fill(bytes, sizeBytes, bytes.length, Byte.MIN_VALUE);
    }

    /**
     * Returns whether the key count is consistent with the size of the rows, which then bounds the work of reading
     * them.
     */
    public static boolean hasPlausibleKeyCount(KeySums sums) {
        int sizeBytes = sums.getRows().size();
        return sums.getKeyCount() >= sizeBytes / MAX_ROW_SIZE_BYTES && sums.getKeyCount() <= sizeBytes;
    }

    /** Calls {@code consumer} once per key, always with the same instance. It throws like {@link #readNext}. */
    public static void forEach(KeySums sums, Consumer<KeySum> consumer) {
        KeySumsReader reader = new KeySumsReader(sums);
        KeySum sum = new KeySum();
        while (reader.readNext(sum)) {
            consumer.accept(sum);
        }
    }

    /**
     * Overwrites {@code sum} with the next key's sums, or returns false after the last key.
     *
     * @throws IllegalArgumentException if the rows are malformed, or are not {@code key_count} many
     */
    public boolean readNext(KeySum sum) {
        try {
            if (readCount < keyCount) {
                readCount++;
                readRow(sum);
                return true;
            }
            if (keyCount < 0 || offset < sizeBytes) {
                throw new IllegalArgumentException("the rows do not end after key_count " + keyCount);
            }
            return false;
        } catch (IOException e) {
            throw new IllegalArgumentException("the rows end before key_count " + keyCount, e);
        }
    }

    /** Requires sums with at least one key. */
    static long getFirstKey(KeySums sums) {
        try {
            return sums.getRows().newCodedInput().readUInt64();
        } catch (IOException e) {
            throw new IllegalArgumentException("the rows have no key", e);
        }
    }

    private void readRow(KeySum row) throws IOException {
        key += readVarint();
        mask = (int) readVarint();
        row.key = key;
        row.spent = readSum(KeySumsBuilder.SPENT);
        row.credited = readSum(KeySumsBuilder.CREDITED);
        row.retained = readSum(KeySumsBuilder.RETAINED);
        row.released = readSum(KeySumsBuilder.RELEASED);
        row.overdraft = readSum(KeySumsBuilder.OVERDRAFT);
        row.unsold = readSum(KeySumsBuilder.UNSOLD);
        row.isCarried = hasBit(KeySumsBuilder.CARRIED);
        row.standbyChange = readSignedSum(KeySumsBuilder.STANDBY_CHANGE);
        row.stockChange = readSignedSum(KeySumsBuilder.STOCK_CHANGE) + (row.isCarried ? row.credited - row.spent : 0);
        // Nearly all rows have only the sums above. Storing a list in a long-lived row would cost them a GC barrier.
        boolean hasRareFields = mask >>> KeySumsBuilder.FOUND != 0 || row.unsold != 0 || hasListsForAnyRow;
        if (hasRareFields || row.mayHaveRareFields) {
            readRareFields(row);
            row.mayHaveRareFields = hasRareFields;
        }
    }

    private void readRareFields(KeySum row) throws IOException {
        row.earlierVoided = row.unsold == 0 ? List.of() : earlierVoidedByKey.getOrDefault(key, List.of());
        row.found = readSum(KeySumsBuilder.FOUND);
        row.uncountedFound = readSum(KeySumsBuilder.UNCOUNTED_FOUND);
        row.isCounted = hasBit(KeySumsBuilder.COUNTED);
        row.countedStock = readSignedSum(KeySumsBuilder.COUNTED_STOCK);
        row.isDelivered = hasBit(KeySumsBuilder.DELIVERED);
        row.drawn = readSignedSum(KeySumsBuilder.DRAWN);
        row.delivered = readSignedSum(KeySumsBuilder.DELIVERED_UNITS);
        row.openFound = readSignedSum(KeySumsBuilder.OPEN_FOUND);
        row.foundSinceCount = readSignedSum(KeySumsBuilder.FOUND_SINCE_COUNT);
        row.withdrawn = readSignedSum(KeySumsBuilder.WITHDRAWN);
        row.countTotal = readSignedSum(KeySumsBuilder.COUNT_TOTAL);
        row.connectedSpent = readSignedSum(KeySumsBuilder.CONNECTED_SPENT);
        row.coveredFound = readSignedSum(KeySumsBuilder.COVERED_FOUND);
        row.settledSpent = readSignedSum(KeySumsBuilder.SETTLED_SPENT);
        row.unsettledDebit = readSignedSum(KeySumsBuilder.UNSETTLED_DEBIT);
        row.writtenOff = readSignedSum(KeySumsBuilder.WRITTEN_OFF);
        row.unfilled = readSignedSum(KeySumsBuilder.OPEN_UNFILLED);
        row.drawnInHand = readSignedSum(KeySumsBuilder.DRAWN_IN_HAND);
        row.lastDrawMs = readSignedSum(KeySumsBuilder.LAST_DRAW);
        row.reversed = readSignedSum(KeySumsBuilder.REVERSED);
        row.differences = differencesByKey.isEmpty() ? List.of() : differencesByKey.getOrDefault(key, List.of());
        row.revisions = revisionsByKey.isEmpty() ? List.of() : revisionsByKey.getOrDefault(key, List.of());
        row.observations = row.isCounted || row.found != 0 ? observationsByKey.getOrDefault(key, List.of()) : List.of();
    }

    private long readSum(int bit) throws IOException {
        return hasBit(bit) ? readVarint() : 0;
    }

    private long readSignedSum(int bit) throws IOException {
        return hasBit(bit) ? CodedInputStream.decodeZigZag64(readVarint()) : 0;
    }

    /** Nearly all values have one or two bytes, in an order that no branch predictor can learn, so those take no branch. */
    private long readVarint() throws IOException {
        int first = bytes[offset];
        int second = bytes[offset + 1];
        if ((first & second) < 0) {
            return readLongVarint();
        }
        int continuationMask = first >> 7;
        offset += 1 - continuationMask;
        return (first & 0x7F) | ((second << 7) & continuationMask);
    }

    private long readLongVarint() throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(bytes, offset, sizeBytes - offset);
        long value = input.readUInt64();
        offset += input.getTotalBytesRead();
        return value;
    }

    private boolean hasBit(int bit) {
        return (mask & (1 << bit)) != 0;
    }
}
