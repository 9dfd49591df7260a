package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the items of which stores may together spend more than the balance: live stores their exclusive parts, and
 * partitioned stores their whole slices. Only queries use it, so it is no part of the replicated state.
 */
public final class OvercommittedItems {
    private static final int CELL_READS_PER_QUERY = 200_000;

    private final EscrowTable table;
    private final Sessions sessions;
    private final BitSet indexes = new BitSet();
    private final Int2LongMap quantitiesAtRisk = new Int2LongOpenHashMap();
    private int nextIndex;

    public OvercommittedItems(EscrowTable table, Sessions sessions) {
        this.table = table;
        this.sessions = sessions;
    }

    /** Checks a bounded number of items from {@code firstIndex} on, and returns the index of the first that it did not check. */
    public int refreshFrom(int firstIndex) {
        List<Session> partitioned = sessions.getAll().stream()
                .filter(session -> !session.isLive() && !session.isRetired())
                .toList();
        int readCount = 0;
        int index = firstIndex;
        for (; index < table.getItemCount() && readCount < CELL_READS_PER_QUERY; index++) {
            Item item = table.getItem(index);
            long slack = Math.max(0, item.getBalance()) - item.getTotalExclusive();
            int storeCount = item.getTotalStandby() > slack ? partitioned.size() : 0;
            for (int i = 0; i < storeCount; i++, readCount++) {
                slack -= item.getStandby(partitioned.get(i));
            }
            indexes.set(index, slack < 0);
            if (slack < 0) {
                quantitiesAtRisk.put(index, -slack);
            } else {
                quantitiesAtRisk.remove(index);
            }
        }
        return index;
    }

    /** Returns the indexes as of each item's last check. */
    public BitSet getIndexes() {
        return indexes;
    }

    /** Returns what stores may spend beyond the balance of the item at {@code index}, as of its last check. */
    public long getQuantityAtRisk(int index) {
        return quantitiesAtRisk.get(index);
    }

    /** Returns the number of items. In a large cut, each call checks only the next part of the catalog. */
    public int refreshAndCount() {
        int endIndex = refreshFrom(nextIndex);
        nextIndex = endIndex < table.getItemCount() ? endIndex : 0;
        return indexes.cardinality();
    }
}
