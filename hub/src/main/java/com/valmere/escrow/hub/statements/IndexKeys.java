package com.valmere.escrow.hub.statements;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.valmere.escrow.hub.wire.StatementCursor;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The keys of the index. Each starts with its table's byte, and numbers are big-endian.
 *
 * <pre>
 * 0                                      IndexHeader
 * 1 store                                IndexProgress
 * 2 key recorded_at_ms store position    StatementEntry
 * 3 store business_date 0x00 till        IndexedTotals
 * 4 transfer_hash store position         TransferSide
 * </pre>
 */
final class IndexKeys {
    static final byte HEADER = 0;
    static final byte PROGRESS = 1;
    static final byte ENTRIES = 2;
    static final byte TOTALS = 3;
    static final byte TRANSFERS = 4;
    static final byte END = 5;

    private static final int CURSOR_OFFSET = 1 + Long.BYTES;
    private static final int ENTRY_KEY_SIZE_BYTES = CURSOR_OFFSET + Long.BYTES + Integer.BYTES + Long.BYTES;

    private IndexKeys() {}

    static byte[] createTablePrefix(byte table) {
        return new byte[] {table};
    }

    static byte[] createProgressKey(int store) {
        return ByteBuffer.allocate(1 + Integer.BYTES)
                .put(PROGRESS)
                .putInt(store)
                .array();
    }

    /** Reads the store of a progress key or of a totals key. */
    static int parseStore(byte[] key) {
        return ByteBuffer.wrap(key).getInt(1);
    }

    static byte[] createEntryKey(long balanceKey, long recordedAtMs, int store, long position) {
        return ByteBuffer.allocate(ENTRY_KEY_SIZE_BYTES)
                .put(ENTRIES)
                .putLong(balanceKey)
                .putLong(recordedAtMs ^ Long.MIN_VALUE)
                .putInt(store)
                .putLong(position)
                .array();
    }

    static StatementCursor parseCursor(byte[] entryKey) {
        ByteBuffer buffer = ByteBuffer.wrap(entryKey).position(CURSOR_OFFSET);
        return StatementCursor.newBuilder()
                .setRecordedAtMs(buffer.getLong() ^ Long.MIN_VALUE)
                .setStore(buffer.getInt())
                .setPosition(buffer.getLong())
                .build();
    }

    /** With an empty {@code till}, returns the prefix of all tills of that date. */
    static byte[] createTotalsKey(int store, String businessDate, String till) {
        byte[] text = (businessDate + '\0' + till).getBytes(UTF_8);
        return ByteBuffer.allocate(1 + Integer.BYTES + text.length)
                .put(TOTALS)
                .putInt(store)
                .put(text)
                .array();
    }

    /** Returns the first key after all that start with {@code totalsPrefix}. */
    static byte[] createTotalsEndKey(byte[] totalsPrefix) {
        byte[] endKey = totalsPrefix.clone();
        endKey[endKey.length - 1]++;
        return endKey;
    }

    static String parseTill(byte[] totalsKey, byte[] totalsPrefix) {
        return new String(totalsKey, totalsPrefix.length, totalsKey.length - totalsPrefix.length, UTF_8);
    }

    static byte[] createTransferKey(long transferHash, int store, long position) {
        return ByteBuffer.allocate(CURSOR_OFFSET + Integer.BYTES + Long.BYTES)
                .put(TRANSFERS)
                .putLong(transferHash)
                .putInt(store)
                .putLong(position)
                .array();
    }

    static int parseTransferStore(byte[] transferKey) {
        return ByteBuffer.wrap(transferKey).getInt(CURSOR_OFFSET);
    }

    static long parseTransferPosition(byte[] transferKey) {
        return ByteBuffer.wrap(transferKey).getLong(CURSOR_OFFSET + Integer.BYTES);
    }

    static byte[] createSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }
}
