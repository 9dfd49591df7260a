package com.valmere.escrow.hub.statements;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.valmere.escrow.hub.statements.KeyValueStore.Write;
import com.valmere.escrow.hub.wire.IndexHeader;
import com.valmere.escrow.hub.wire.IndexProgress;
import com.valmere.escrow.hub.wire.IndexedTotals;
import com.valmere.escrow.hub.wire.StatementCursor;
import com.valmere.escrow.hub.wire.StatementEntry;
import com.valmere.escrow.hub.wire.StatementQuery;
import com.valmere.escrow.hub.wire.TransferPart;
import com.valmere.escrow.hub.wire.TransferSide;
import com.valmere.escrow.protocol.totals.DayTotals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads and writes the rows of {@link IndexKeys}. Blocking. Reads are thread-safe, and writes must not overlap. */
record IndexTables(KeyValueStore engine) {
    /** Raise it when a row's format or its derivation from an operation changes. An index of another version is rebuilt. */
    private static final int VERSION = 2;

    private static final int SWEEP_ROW_COUNT = 20_000;

    /** Returns the progress by store, after clearing an index of another version. */
    Map<Integer, IndexProgress> readProgress() throws IOException {
        if (readHeader().getVersion() != VERSION) {
            clearTables();
        }
        Map<Integer, IndexProgress> progressByStore = new HashMap<>();
        engine.scanRange(
                IndexKeys.createTablePrefix(IndexKeys.PROGRESS),
                IndexKeys.createTablePrefix(IndexKeys.ENTRIES),
                (key, value) -> {
                    progressByStore.put(IndexKeys.parseStore(key), parseValue(IndexProgress.parser(), value));
                    return true;
                });
        return progressByStore;
    }

    void clearTables() throws IOException {
        engine.clear();
        engine.writeBatch(List.of(createHeaderWrite(IndexHeader.newBuilder().setVersion(VERSION))));
    }

    /** Writes {@code rows} and the progress that they lead to atomically. {@code startsSweep} means that history was pruned. */
    void writeRows(List<Write> rows, Map<Integer, IndexProgress> progressByStore, boolean startsSweep)
            throws IOException {
        List<Write> writes = new ArrayList<>(rows);
        progressByStore.forEach(
                (store, progress) -> writes.add(new Write(IndexKeys.createProgressKey(store), progress.toByteArray())));
        if (startsSweep) {
            IndexHeader.Builder header = readHeader().toBuilder();
            writes.add(createHeaderWrite(
                    header.getSweepKey().isEmpty() ? restartSweep(header) : header.setRepeatsSweep(true)));
        }
        engine.writeBatch(writes);
    }

    List<StatementEntry> readEntries(StatementQuery query, Map<Integer, IndexProgress> progressByStore)
            throws IOException {
        StatementCursor after = query.getAfter();
        byte[] firstKey = IndexKeys.createSuccessor(IndexKeys.createEntryKey(
                query.getKey(),
                query.hasAfter() ? after.getRecordedAtMs() : Long.MIN_VALUE,
                after.getStore(),
                after.getPosition()));
        byte[] endKey = IndexKeys.createEntryKey(query.getKey(), Long.MAX_VALUE, -1, -1);
        List<StatementEntry> entries = new ArrayList<>();
        engine.scanRange(firstKey, endKey, (key, value) -> {
            StatementCursor cursor = IndexKeys.parseCursor(key);
            if (!isPruned(cursor.getStore(), cursor.getPosition(), progressByStore)) {
                entries.add(parseValue(StatementEntry.parser(), value).toBuilder()
                        .setCursor(cursor)
                        .build());
            }
            return entries.size() < query.getLimit();
        });
        return entries;
    }

    DayTotals readTotals(int store, DayTotals.Query query, long prunedPosition) throws IOException {
        DayTotals totals = new DayTotals(query);
        byte[] prefix = IndexKeys.createTotalsKey(store, query.businessDate(), "");
        engine.scanRange(prefix, IndexKeys.createTotalsEndKey(prefix), (key, value) -> {
            IndexedTotals row = parseValue(IndexedTotals.parser(), value);
            if (row.getLastPosition() > prunedPosition) {
                totals.updateTotals(
                        IndexKeys.parseTill(key, prefix), sums -> sums.addTotals(IndexBatch.toTillTotals(row)));
            }
            return true;
        });
        return totals;
    }

    TransferPart.Builder readTransfers(long afterHash, Map<Integer, IndexProgress> progressByStore) throws IOException {
        TransferSides sides = new TransferSides();
        engine.scanRange(
                IndexKeys.createTransferKey(afterHash + 1, 0, 0),
                IndexKeys.createTablePrefix(IndexKeys.END),
                (key, value) -> isPrunedRow(key, value, progressByStore)
                        || sides.tryAddRow(parseValue(TransferSide.parser(), value)));
        return sides.createPart();
    }

    /** Deletes the pruned rows among the next ones, and returns whether the sweep needs another step. */
    boolean deletePrunedRows(Map<Integer, IndexProgress> progressByStore) throws IOException {
        IndexHeader.Builder header = readHeader().toBuilder();
        byte[] firstKey = header.getSweepKey().toByteArray();
        if (firstKey.length == 0) {
            return false;
        }
        header.clearSweepKey();
        List<Write> writes = new ArrayList<>();
        int[] rowCount = {0};
        engine.scanRange(firstKey, IndexKeys.createTablePrefix(IndexKeys.END), (key, value) -> {
            if (rowCount[0]++ == SWEEP_ROW_COUNT) {
                header.setSweepKey(ByteString.copyFrom(key));
                return false;
            }
            if (isPrunedRow(key, value, progressByStore)) {
                writes.add(new Write(key, null));
            }
            return true;
        });
        if (header.getSweepKey().isEmpty() && header.getRepeatsSweep()) {
            restartSweep(header);
        }
        writes.add(createHeaderWrite(header));
        engine.writeBatch(writes);
        return !header.getSweepKey().isEmpty();
    }

    private static boolean isPrunedRow(byte[] key, byte[] value, Map<Integer, IndexProgress> progressByStore) {
        if (key[0] == IndexKeys.TRANSFERS) {
            return isPruned(IndexKeys.parseTransferStore(key), IndexKeys.parseTransferPosition(key), progressByStore)
                    && parseValue(TransferSide.parser(), value).getOperationsCount() > 0;
        }
        if (key[0] == IndexKeys.TOTALS) {
            return isPruned(
                    IndexKeys.parseStore(key),
                    parseValue(IndexedTotals.parser(), value).getLastPosition(),
                    progressByStore);
        }
        StatementCursor cursor = IndexKeys.parseCursor(key);
        return isPruned(cursor.getStore(), cursor.getPosition(), progressByStore);
    }

    private static boolean isPruned(int store, long position, Map<Integer, IndexProgress> progressByStore) {
        return position
                <= progressByStore
                        .getOrDefault(store, IndexProgress.getDefaultInstance())
                        .getPrunedPosition();
    }

    private static IndexHeader.Builder restartSweep(IndexHeader.Builder header) {
        return header.setSweepKey(ByteString.copyFrom(IndexKeys.createTablePrefix(IndexKeys.ENTRIES)))
                .clearRepeatsSweep();
    }

    private IndexHeader readHeader() throws IOException {
        byte[] value = engine.readValue(IndexKeys.createTablePrefix(IndexKeys.HEADER));
        return value == null ? IndexHeader.getDefaultInstance() : IndexHeader.parseFrom(value);
    }

    private static Write createHeaderWrite(IndexHeader.Builder header) {
        return new Write(
                IndexKeys.createTablePrefix(IndexKeys.HEADER), header.build().toByteArray());
    }

    private static <T> T parseValue(Parser<T> parser, byte[] value) {
        try {
            return parser.parseFrom(value);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the engine has verified the checksum of an invalid value", e);
        }
    }
}
