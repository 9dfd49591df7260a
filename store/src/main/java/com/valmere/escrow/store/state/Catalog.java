package com.valmere.escrow.store.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Skus;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.Arrays;

/**
 * Maps skus to item keys and back, in 13 bytes for a barcode. Items are only ever added.
 *
 * <p>An entry of an all-digit sku holds its length and its value. An entry of any other sku is negative, and holds the
 * length and the offset of its UTF-8 bytes in one shared array.
 */
public final class Catalog {
    public static final long UNKNOWN_ITEM = -1;

    private static final int MAX_DIGIT_COUNT = 16;
    private static final int LENGTH_SHIFT = 54;
    private static final long VALUE_MASK = (1L << LENGTH_SHIFT) - 1;
    private static final long NOT_NUMERIC = -1;

    private final int[] itemCounts;
    private long[] entryByKey = LongArrays.EMPTY_ARRAY;
    private byte[] text = ByteArrays.EMPTY_ARRAY;
    private int textSizeBytes;

    /** A hash table with linear probing. A slot holds an item key plus one, or 0. */
    private int[] slots = new int[16];

    private int totalItemCount;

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

    /** Returns the key of {@code sku} in any spelling, or {@link #UNKNOWN_ITEM}. */
    public long findKey(String sku) {
        long number = encodeNumber(sku);
        if (number == NOT_NUMERIC) {
            return findTextKey(sku.getBytes(UTF_8));
        }
        long canonical = canonicalizeEntry(number);
        int slot = getFirstSlot(Long.hashCode(HashCommon.mix(canonical)));
        while (slots[slot] != 0 && canonicalizeEntry(entryByKey[slots[slot] - 1]) != canonical) {
            slot = getNextSlot(slot);
        }
        return slots[slot] - 1L;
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

    private long findTextKey(byte[] sku) {
        int slot = getFirstSlot(hashText(sku, 0, sku.length));
        while (slots[slot] != 0 && !hasText(entryByKey[slots[slot] - 1], sku)) {
            slot = getNextSlot(slot);
        }
        return slots[slot] - 1L;
    }

    private boolean hasText(long entry, byte[] sku) {
        int offset = (int) entry;
        return entry < 0 && Arrays.equals(text, offset, offset + getLength(entry), sku, 0, sku.length);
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
        entryByKey[key] = entry;
        if (++totalItemCount > slots.length / 5 * 4) {
            int[] oldSlots = slots;
            slots = new int[2 * oldSlots.length];
            Arrays.stream(oldSlots).filter(slot -> slot != 0).forEach(slot -> insertKey(slot - 1));
        }
        insertKey(key);
        return key;
    }

    private void insertKey(int key) {
        long entry = entryByKey[key];
        int hash = entry < 0
                ? hashText(text, (int) entry, getLength(entry))
                : Long.hashCode(HashCommon.mix(canonicalizeEntry(entry)));
        int slot = getFirstSlot(hash);
        while (slots[slot] != 0) {
            slot = getNextSlot(slot);
        }
        slots[slot] = key + 1;
    }

    private int getFirstSlot(int hash) {
        return HashCommon.mix(hash) & (slots.length - 1);
    }

    private int getNextSlot(int slot) {
        return (slot + 1) & (slots.length - 1);
    }

    private static int hashText(byte[] bytes, int offset, int length) {
        int hash = 0;
        for (int i = offset; i < offset + length; i++) {
            hash = hash * 257 + bytes[i];
        }
        return hash;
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

    /** Does to an entry what {@link Skus#canonicalize} does to a sku. */
    private static long canonicalizeEntry(long entry) {
        boolean isShortGtin = entry >= 0 && Skus.isShortGtinLength(getLength(entry));
        return isShortGtin ? (long) Skus.GTIN_LENGTH << LENGTH_SHIFT | (entry & VALUE_MASK) : entry;
    }

    private static int getLength(long entry) {
        return (int) ((entry & Long.MAX_VALUE) >>> LENGTH_SHIFT);
    }
}
