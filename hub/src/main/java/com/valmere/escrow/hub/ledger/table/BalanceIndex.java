package com.valmere.escrow.hub.ledger.table;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * A hash table from an account's or a gift card's key to the index of its row. A slot has 32 bits of the key's hash above
 * the index plus 1, so a lookup reads one slot and one row, and growing reads no row.
 */
final class BalanceIndex {
    static final int ABSENT = -1;

    private final PagedRows rows;
    private long[] slots = new long[16];
    private int size;

    BalanceIndex(PagedRows rows) {
        this.rows = rows;
    }

    int find(long key) {
        int hash = hashKey(key);
        for (int slot = findCandidateSlot(hash, hash); ; slot = findCandidateSlot(hash, slot + 1)) {
            int index = getIndex(slot);
            if (index == ABSENT || rows.get(index, Escrow.KEY) == key) {
                return index;
            }
        }
    }

    /** Reads the slot at which {@link #find} starts, without a branch on its content. */
    long readFirstProbe(long key) {
        return slots[hashKey(key) & (slots.length - 1)];
    }

    /** Returns the first index whose row {@link #find} would read. */
    int findCandidate(long key) {
        int hash = hashKey(key);
        return getIndex(findCandidateSlot(hash, hash));
    }

    /** Adds a key that is absent. */
    void add(long key, int index) {
        if (++size > slots.length / 2) {
            long[] oldSlots = slots;
            slots = new long[2 * oldSlots.length];
            Arrays.stream(oldSlots).filter(entry -> entry != 0).forEach(this::insertEntry);
        }
        insertEntry((long) hashKey(key) << 32 | (index + 1));
    }

    private void insertEntry(long entry) {
        int slot = (int) (entry >>> 32);
        while (slots[slot & (slots.length - 1)] != 0) {
            slot++;
        }
        slots[slot & (slots.length - 1)] = entry;
    }

    /** Returns the first slot from {@code firstSlot} on that is free or has {@code hash}. */
    private int findCandidateSlot(int hash, int firstSlot) {
        int slot = firstSlot & (slots.length - 1);
        while (slots[slot] != 0 && (int) (slots[slot] >>> 32) != hash) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private int getIndex(int slot) {
        return (int) slots[slot] - 1;
    }

    /** Takes the high half, because the low bits chose the shard. */
    private static int hashKey(long key) {
        return (int) (HashCommon.murmurHash3(key) >>> 32);
    }
}
