package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import java.util.List;

/** Every balance at one ledger index, for an audit. Any thread may read it; it is closed on the event loop. */
public final class LedgerView implements AutoCloseable {
    /** Receives one key. {@code hubCredits} is what imports and adjustments added, which no store's history shows. */
    public interface BalanceConsumer {
        void accept(long key, long balance, long hubCredits, long sold);
    }

    private final EscrowTable table;
    private final EscrowTable frozenTable;
    private final long ledgerIndex;
    private final long[] mergedPositions;

    LedgerView(Shard shard) {
        table = shard.table;
        frozenTable = table.freeze();
        ledgerIndex = shard.clock.getLedgerIndex();
        List<Session> sessions = shard.sessions.getAll();
        mergedPositions = new long[sessions.isEmpty() ? 0 : sessions.getLast().getStore() + 1];
        sessions.forEach(session -> mergedPositions[session.getStore()] = session.getMergedPosition());
    }

    public long getLedgerIndex() {
        return ledgerIndex;
    }

    /** Returns the position up to which the balances include each store's history, indexed by store. */
    public long[] getMergedPositions() {
        return mergedPositions.clone();
    }

    public void forEach(BalanceConsumer consumer) {
        for (int index = 0; index < frozenTable.getItemCount(); index++) {
            Item item = frozenTable.getItem(index);
            consumer.accept(item.getKey(), item.getBalance(), item.getImported() + item.getAdjusted(), item.getSold());
        }
        for (int index = 0; index < frozenTable.getBalanceCount(); index++) {
            Escrow escrow = frozenTable.getBalance(index);
            consumer.accept(escrow.getKey(), escrow.getBalance(), escrow.getImported(), 0);
        }
    }

    @Override
    public void close() {
        table.releaseFrozenCopy();
    }
}
