package com.valmere.escrow.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Skus;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.Arrays;

/**
 * Maps skus to item keys and back, in 13 bytes for a barcode. Items are only ever added.
 *
 * <p>An entry of an all-digit sku holds its length and its value. An entry of any other sku is negative, and holds the
 * length and the offset of its UTF-8 bytes in one shared array.
 *
 * <p>Confined to the event loop, except for {@link #getSku} and {@link #findKey}. On another thread the latter may miss an
 * item that is being added, but it never returns a wrong key, because it compares the whole sku with an entry, and entries never change.
 */
public final class Catalog {
    public static final long UNKNOWN_ITEM = -1;

    private static final int MAX_DIGIT_COUNT = 16;
    private static final int LENGTH_SHIFT = 54;
    private static final long VALUE_MASK = (1L << LENGTH_SHIFT) - 1;
    private static final long NOT_NUMERIC = -1;
    private static final long NO_ENTRY = 0;

    /** The keys that move to the next table for each step of the highest key, once the table is nearly full. */
    private static final int MIGRATION_RATE = 4;

    private final int[] itemCounts;
    private volatile long[] entryByKey = LongArrays.EMPTY_ARRAY;
    private volatile byte[] text = ByteArrays.EMPTY_ARRAY;
    private int textSizeBytes;

    /**
     * A hash table with linear probing, longer than the highest key. A slot is 0, or holds a key plus one in the bits
     * that index the table and the sku's hash in the others, so that a probe rarely reads another item's entry.
     */
    private volatile int[] slots = new int[16];

    /** The table of twice the size that will replace {@link #slots}. It has the keys below {@link #migratedKeyCount}. */
    private int[] nextSlots = IntArrays.EMPTY_ARRAY;

    private int migratedKeyCount;

    Catalog(int shardCount) {
        this.itemCounts = new int[shardCount];
    }

    static Catalog readFrom(CodedInputStream input, int shardCount) throws IOException {
        Catalog catalog = new Catalog(shardCount);
        catalog.text = input.readByteArray();
        catalog.textSizeBytes = catalog.text.length;
        for (int shard = 1; shard <= shardCount; shard++) {
            for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
                catalog.addEntry(shard, input.readFixed64());
            }
        }
        return catalog;
    }

    public int getItemCount(int shard) {
        return itemCounts[shard - 1];
    }

    /** Returns the key of {@code sku} in any spelling or form, or {@link #UNKNOWN_ITEM}. */
    public long findKey(String sku) {
        long key = findExactKey(sku);
        return key != UNKNOWN_ITEM
                ? key
                : Skus.listLookupSkus(sku).stream()
                        .skip(1)
                        .mapToLong(this::findExactKey)
                        .filter(otherKey -> otherKey != UNKNOWN_ITEM)
                        .findFirst()
                        .orElse(UNKNOWN_ITEM);
    }

    private long findExactKey(String sku) {
        long number = encodeNumber(sku);
        byte[] bytes = number == NOT_NUMERIC ? sku.getBytes(UTF_8) : ByteArrays.EMPTY_ARRAY;
        int hash = number == NOT_NUMERIC ? hashText(bytes, 0, bytes.length) : hashNumber(number);
        int[] table = slots;
        long[] entries = entryByKey;
        int mask = table.length - 1;
        for (int index = hash & mask; table[index] != 0; index = (index + 1) & mask) {
            int slot = table[index];
            int key = (slot & mask) - 1;
            if ((slot & ~mask) == (hash & ~mask)
                    && key >= 0
                    && key < entries.length
                    && (number == NOT_NUMERIC
                            ? hasText(entries[key], bytes)
                            : canonicalizeEntry(entries[key]) == canonicalizeEntry(number))) {
                return key;
            }
        }
        return UNKNOWN_ITEM;
    }

    /** Returns the sku as it was imported. */
    public String getSku(long itemKey) {
        long entry = entryByKey[(int) itemKey];
        if (entry < 0) {
            return new String(text, (int) entry, getLength(entry), UTF_8);
        }
        String digits = Long.toString(entry & VALUE_MASK);
        return "0".repeat(getLength(entry) - digits.length()) + digits;
    }

    /** Adds the next item of {@code shard}, and returns its key. */
    long addItem(int shard, String sku) {
        long number = encodeNumber(sku);
        return addEntry(shard, number == NOT_NUMERIC ? addText(sku.getBytes(UTF_8)) : number);
    }

    /** Copies nothing, because the entries and the text that exist now never change. */
    SnapshotPart captureSnapshot() {
        int[] counts = itemCounts.clone();
        long[] entries = entryByKey;
        byte[] capturedText = text;
        int capturedSizeBytes = textSizeBytes;
        return (CodedOutputStream output) -> {
            output.writeUInt32NoTag(capturedSizeBytes);
            output.writeRawBytes(capturedText, 0, capturedSizeBytes);
            for (int shard = 1; shard <= counts.length; shard++) {
                output.writeUInt32NoTag(counts[shard - 1]);
                for (int index = 0; index < counts[shard - 1]; index++) {
                    output.writeFixed64NoTag(entries[(int) Keys.ofItem(index, shard, counts.length)]);
                }
            }
        };
    }

    private boolean hasText(long entry, byte[] sku) {
        byte[] bytes = text;
        int offset = (int) entry;
        int endOffset = offset + getLength(entry);
        return entry < 0 && endOffset <= bytes.length && Arrays.equals(bytes, offset, endOffset, sku, 0, sku.length);
    }

    private long addText(byte[] sku) {
        int offset = textSizeBytes;
        textSizeBytes = Math.addExact(offset, sku.length);
        text = ByteArrays.grow(text, textSizeBytes);
        System.arraycopy(sku, 0, text, offset, sku.length);
        return Long.MIN_VALUE | (long) sku.length << LENGTH_SHIFT | offset;
    }

    private long addEntry(int shard, long entry) {
        int key = Math.toIntExact(Keys.ofItem(itemCounts[shard - 1]++, shard, itemCounts.length));
        entryByKey = LongArrays.grow(entryByKey, key + 1);
        growTable(key);
        entryByKey[key] = entry;
        insertKey(slots, key);
        if (key < migratedKeyCount) {
            insertKey(nextSlots, key);
        }
        return key;
    }

    /** Fills the next table a few keys at a time, so that no command rehashes the whole catalog while sales wait. */
    private void growTable(int newKey) {
        int keyLimit = slots.length / 5 * 4;
        int dueKeyCount = keyLimit - MIGRATION_RATE * Math.max(0, keyLimit - newKey);
        if (dueKeyCount > 0 && nextSlots.length == 0) {
            nextSlots = new int[2 * slots.length];
        }
        for (; migratedKeyCount < dueKeyCount; migratedKeyCount++) {
            if (entryByKey[migratedKeyCount] != NO_ENTRY) {
                insertKey(nextSlots, migratedKeyCount);
            }
        }
        if (newKey >= keyLimit) {
            slots = nextSlots;
            nextSlots = IntArrays.EMPTY_ARRAY;
            migratedKeyCount = 0;
            growTable(newKey);
        }
    }

    private void insertKey(int[] table, int key) {
        long entry = entryByKey[key];
        int hash = entry < 0 ? hashText(text, (int) entry, getLength(entry)) : hashNumber(entry);
        int mask = table.length - 1;
        int index = hash & mask;
        while (table[index] != 0) {
            index = (index + 1) & mask;
        }
        table[index] = (hash & ~mask) | (key + 1);
    }

    private static int hashNumber(long entry) {
        return (int) HashCommon.murmurHash3(canonicalizeEntry(entry));
    }

    private static int hashText(byte[] bytes, int offset, int length) {
        int hash = 0;
        for (int i = offset; i < offset + length; i++) {
            hash = hash * 257 + bytes[i];
        }
        return HashCommon.murmurHash3(hash);
    }

    private static long encodeNumber(String sku) {
        if (sku.isEmpty() || sku.length() > MAX_DIGIT_COUNT) {
            return NOT_NUMERIC;
        }
        long value = 0;
        for (int i = 0; i < sku.length(); i++) {
            int digit = sku.charAt(i) - '0';
            if (digit < 0 || digit > 9) {
                return NOT_NUMERIC;
            }
            value = value * 10 + digit;
        }
        return (long) sku.length() << LENGTH_SHIFT | value;
    }

    /** Canonicalizes an entry, as {@link Skus#canonicalize} does a sku. */
    private static long canonicalizeEntry(long entry) {
        boolean isShortGtin = entry >= 0 && Skus.isShortGtinLength(getLength(entry));
        return isShortGtin ? (long) Skus.GTIN_LENGTH << LENGTH_SHIFT | (entry & VALUE_MASK) : entry;
    }

    private static int getLength(long entry) {
        return (int) ((entry & Long.MAX_VALUE) >>> LENGTH_SHIFT);
    }
}
