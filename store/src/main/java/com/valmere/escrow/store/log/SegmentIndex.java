package com.valmere.escrow.store.log;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.valmere.escrow.runtime.DiskFile;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Maps a stream and a sequence to the offset of a record in one segment. The hash table, with linear probing, has the
 * same layout in memory and in the index file, so sealing needs no sort and a lookup usually reads one page.
 *
 * <p>A slot is two longs: the sequence, then the stream and the offset. No record has offset 0, so 0 marks a free slot.
 */
final class SegmentIndex {
    static final int ABSENT = 0;

    private static final int PAGE_SLOT_COUNT = 64;
    private static final int PAGE_DATA_SIZE_BYTES = PAGE_SLOT_COUNT * 2 * Long.BYTES;
    private static final int PAGE_SIZE_BYTES = PAGE_DATA_SIZE_BYTES + Integer.BYTES;

    private long[] slots = new long[2 * PAGE_SLOT_COUNT];
    private int entryCount;

    static int getFileSize(int slotCount) {
        return LogFiles.HEADER_SIZE_BYTES + slotCount / PAGE_SLOT_COUNT * PAGE_SIZE_BYTES;
    }

    /** Returns the offset that the index file {@code name} holds, or {@link #ABSENT}. */
    static int readOffset(LogFiles files, String name, int slotCount, int stream, long sequence) throws IOException {
        try (DiskFile file = files.openExistingFile(name)) {
            ByteBuffer page = ByteBuffer.allocate(PAGE_SIZE_BYTES);
            int firstSlot = hashKey(stream, sequence) & (slotCount - 1);
            for (int slot = firstSlot; ; slot = (slot + 1) & (slotCount - 1)) {
                if (slot == firstSlot || slot % PAGE_SLOT_COUNT == 0) {
                    readPage(file, name, getFileSize(slot), page);
                }
                int slotOffset = slot % PAGE_SLOT_COUNT * 2 * Long.BYTES;
                long value = page.getLong(slotOffset + Long.BYTES);
                if (endsProbe(page.getLong(slotOffset), value, stream, sequence)) {
                    return (int) value;
                }
            }
        }
    }

    static void verifyPages(DiskFile file, String name, int startOffset, int endOffset) throws IOException {
        ByteBuffer page = ByteBuffer.allocate(PAGE_SIZE_BYTES);
        for (int pageOffset = startOffset; pageOffset < endOffset; pageOffset += PAGE_SIZE_BYTES) {
            readPage(file, name, pageOffset, page);
        }
    }

    int getEntryCount() {
        return entryCount;
    }

    int getSlotCount() {
        return slots.length / 2;
    }

    int getOffset(int stream, long sequence) {
        return (int) slots[2 * findSlot(stream, sequence) + 1];
    }

    /** Adds an entry, or replaces the offset of an existing one. */
    void putOffset(int stream, long sequence, int offset) {
        if (entryCount == getSlotCount() / 4 * 3) {
            doubleCapacity();
        }
        int slot = findSlot(stream, sequence);
        if (slots[2 * slot + 1] == ABSENT) {
            entryCount++;
        }
        slots[2 * slot] = sequence;
        slots[2 * slot + 1] = (long) stream << Integer.SIZE | offset;
    }

    ByteBuffer encodeFile() {
        ByteBuffer file = LogFiles.putHeader(ByteBuffer.allocate(getFileSize(getSlotCount())));
        for (int slot = 0; slot < getSlotCount(); slot += PAGE_SLOT_COUNT) {
            int pageOffset = file.position();
            file.asLongBuffer().put(slots, 2 * slot, 2 * PAGE_SLOT_COUNT);
            file.position(pageOffset + PAGE_DATA_SIZE_BYTES);
            file.putInt(computeChecksum(file.array(), pageOffset, PAGE_DATA_SIZE_BYTES));
        }
        return file.flip();
    }

    private int findSlot(int stream, long sequence) {
        int mask = getSlotCount() - 1;
        int slot = hashKey(stream, sequence) & mask;
        while (!endsProbe(slots[2 * slot], slots[2 * slot + 1], stream, sequence)) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void doubleCapacity() {
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        entryCount = 0;
        for (int i = 0; i < oldSlots.length; i += 2) {
            long value = oldSlots[i + 1];
            if (value != ABSENT) {
                putOffset((int) (value >>> Integer.SIZE), oldSlots[i], (int) value);
            }
        }
    }

    private static void readPage(DiskFile file, String name, int pageOffset, ByteBuffer page) throws IOException {
        LogFiles.readBytes(file, pageOffset, page.clear());
        if (page.getInt(PAGE_DATA_SIZE_BYTES) != computeChecksum(page.slice(0, PAGE_DATA_SIZE_BYTES))) {
            throw LogFiles.describeCorruption(name, pageOffset);
        }
    }

    private static boolean endsProbe(long slotSequence, long slotValue, int stream, long sequence) {
        return slotValue == ABSENT || (slotSequence == sequence && slotValue >>> Integer.SIZE == stream);
    }

    /** The function is part of the file format. */
    private static int hashKey(int stream, long sequence) {
        return (int) HashCommon.murmurHash3(sequence ^ ((long) stream << 40));
    }
}
