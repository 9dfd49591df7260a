package com.valmere.escrow.hub.ledger.accounts;

import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;

/** Every roaming allowance at one ledger index. Any thread may read it; it is closed on the event loop. */
public final class AllowanceView implements AutoCloseable {
    private static final int SIGNIFICANT_BIT_COUNT = 3;

    /** Receives one account's allowance. */
    public interface AllowanceConsumer {
        void accept(long accountKey, long allowance);
    }

    private final EscrowTable table;
    private final EscrowTable frozenTable;
    private final long cap;
    private final long ledgerIndex;

    public AllowanceView(EscrowTable table, long cap, long ledgerIndex) {
        this.table = table;
        this.frozenTable = table.freeze();
        this.cap = cap;
        this.ledgerIndex = ledgerIndex;
    }

    /** Returns the balance up to {@code cap}, rounded down so that it changes rarely and takes few values. */
    static long getAllowance(Escrow escrow, long cap) {
        long balance = escrow.getBalance();
        if (balance <= 0
                || !escrow.isAccount()
                || escrow.hasFlag(Escrow.Flag.PARKED)
                || escrow.hasFlag(Escrow.Flag.BLOCKED)) {
            return 0;
        }
        int droppedBitCount = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(balance) - SIGNIFICANT_BIT_COUNT);
        return balance >= cap ? cap : balance >>> droppedBitCount << droppedBitCount;
    }

    public long getLedgerIndex() {
        return ledgerIndex;
    }

    /** Passes each nonzero allowance to {@code consumer}, in no key order. */
    public void forEach(AllowanceConsumer consumer) {
        for (int index = 0; index < frozenTable.getBalanceCount(); index++) {
            Escrow escrow = frozenTable.getBalance(index);
            long allowance = getAllowance(escrow, cap);
            if (allowance > 0) {
                consumer.accept(escrow.getKey(), allowance);
            }
        }
    }

    @Override
    public void close() {
        table.releaseFrozenCopy();
    }
}
