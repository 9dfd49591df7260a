package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.ledger.accounts.Accounts;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.RowBatch;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.KeySums;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** Pairs a report's sums with their rows, a batch at a time, in buffers that all merges of a shard share. */
public final class SumBatch {
    private final Accounts accounts;
    private final RowBatch rows;
    private final KeySum[] sums = new KeySum[RowBatch.CAPACITY];

    public SumBatch(EscrowTable table, Accounts accounts) {
        this.accounts = accounts;
        this.rows = new RowBatch(table);
        Arrays.setAll(sums, _ -> new KeySum());
    }

    /** Passes each of the validated {@code encodedSums} with its row. An unknown account gets an unregistered row. */
    void forEachSum(KeySums encodedSums, Session session, BiConsumer<Escrow, KeySum> consumer) {
        KeySumsReader reader = new KeySumsReader(encodedSums);
        for (int count = decodeBatch(reader); count > 0; count = decodeBatch(reader)) {
            rows.prefetchRows(count, session);
            for (int i = 0; i < count; i++) {
                Escrow row = rows.findRow(i);
                consumer.accept(row == null ? accounts.getOrCreateUnregistered(sums[i].key) : row, sums[i]);
            }
        }
    }

    /** Returns the number of keys. */
    private int decodeBatch(KeySumsReader reader) {
        int count = 0;
        for (; count < sums.length && reader.readNext(sums[count]); count++) {
            KeySum sum = sums[count];
            // Three quarters of a backlog are earned points, which change no cell.
            rows.setKey(count, sum.key, Keys.isItem(sum.key) || (sum.spent | sum.overdraft | sum.released) != 0);
        }
        return count;
    }
}
