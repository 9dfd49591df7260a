package com.valmere.escrow.hub.ledger.table;

import it.unimi.dsi.fastutil.HashCommon;

/** The rows of accounts and gift cards, inline in a hash table with linear probing. Key 0 marks a free slot. */
final class BalanceRows {
    static final int ABSENT = -1;
    static final int INDEX = Escrow.ROW_SIZE;
    static final int ROW_SIZE = INDEX + 1;

    PagedRows slots;
    final PagedRows slotByIndex;

    BalanceRows(PagedRows slots, PagedRows slotByIndex) {
        this.slots = slots;
        this.slotByIndex = slotByIndex;
    }

    int getFirstSlot(long key) {
        return slots.getRowCount() == 0
                ? ABSENT
                : (int) ((HashCommon.murmurHash3(key) >>> 32) * slots.getRowCount() >>> 32);
    }

    int findSlot(long key) {
        return findSlot(key, getFirstSlot(key));
    }

    int findSlot(long key, int firstSlot) {
        if (firstSlot == ABSENT) {
            return ABSENT;
        }
        int slot = probeSlot(key, firstSlot);
        return slots.get(slot, Escrow.KEY) == key ? slot : ABSENT;
    }

    /** Adds a key that is absent, and returns its slot. It may move all rows. */
    int addRow(long key) {
        if (3L * slotByIndex.getRowCount() >= 2L * slots.getRowCount()) {
            growTable();
        }
        int slot = probeSlot(key, getFirstSlot(key));
        int index = slotByIndex.appendRows(1);
        slots.set(slot, Escrow.KEY, key);
        slots.set(slot, INDEX, index);
        slotByIndex.set(index, 0, slot);
        return slot;
    }

    private int probeSlot(long key, int firstSlot) {
        int slot = firstSlot;
        while (slots.get(slot, Escrow.KEY) != key && slots.get(slot, Escrow.KEY) != 0) {
            slot = slot + 1 == slots.getRowCount() ? 0 : slot + 1;
        }
        return slot;
    }

    private void growTable() {
        PagedRows oldSlots = slots;
        slots = oldSlots.createSuccessor();
        slots.appendRows(Math.max(16, oldSlots.getRowCount() * 3 / 2));
        for (int oldSlot = 0; oldSlot < oldSlots.getRowCount(); oldSlot++) {
            long key = oldSlots.get(oldSlot, Escrow.KEY);
            if (key != 0) {
                int slot = probeSlot(key, getFirstSlot(key));
                for (int field = 0; field < ROW_SIZE; field++) {
                    slots.set(slot, field, oldSlots.get(oldSlot, field));
                }
                slotByIndex.set((int) slots.get(slot, INDEX), 0, slot);
            }
        }
    }
}
