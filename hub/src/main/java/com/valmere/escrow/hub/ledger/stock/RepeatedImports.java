package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.ledger.session.RestoreEvidence;
import com.valmere.escrow.hub.ledger.session.Restores;
import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.EscrowTable;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.AddImportDependencies;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.ReplacedRecords;
import java.util.OptionalLong;
import java.util.function.BiConsumer;

/** Gives an import that is repeated after a restore its original effect, although the shard lacks the operations that preceded it. */
public final class RepeatedImports {
    private final EscrowTable table;
    private final Sessions sessions;
    private final Restores restores;
    private final RestoreEvidence restoreEvidence;
    private final BiConsumer<Intent, Session> accountCreator;
    /** By store and item. Each has one row. */
    private final RecordTable<ReplacedRecords> replacedRecords;

    public RepeatedImports(
            EscrowTable table,
            Sessions sessions,
            Restores restores,
            RestoreEvidence restoreEvidence,
            BiConsumer<Intent, Session> accountCreator,
            RecordFile file) {
        this.table = table;
        this.sessions = sessions;
        this.restores = restores;
        this.restoreEvidence = restoreEvidence;
        this.accountCreator = accountCreator;
        this.replacedRecords = new RecordTable<>(file, "replaced", ReplacedRecords.parser());
    }

    public CommandResult.Builder addDependencies(AddImportDependencies command) {
        Session session = sessions.find(command.getStore());
        if (session == null) {
            return Results.of(CommandResult.Status.STATUS_NOT_FOUND);
        }
        for (long key : command.getSignupKeysList()) {
            if (Keys.isAccount(key) && table.isValidKey(key)) {
                accountCreator.accept(Intent.newBuilder().setKey(key).build(), session);
            }
        }
        for (ReplacedRecords rows : command.getReplacedRecordsList()) {
            for (int index = 0; index < rows.getKeysCount(); index++) {
                long key = rows.getKeys(index);
                if (Keys.isItem(key) && table.isValidKey(key) && rows.getPosition() > session.getMergedPosition()) {
                    replacedRecords.put(
                            formatKey(session, key),
                            ReplacedRecords.newBuilder()
                                    .setPosition(rows.getPosition())
                                    .addKeys(key)
                                    .addStocks(rows.getStocks(index))
                                    .build());
                }
            }
        }
        for (long key : command.getFirstQuantityKeysList()) {
            if (Keys.isItem(key) && table.isValidKey(key)) {
                table.get(key).setFlag(Escrow.Flag.FIRST_QUANTITY_FROM_STORE, true);
            }
        }
        if (command.hasLastVersion1Position()) {
            restoreEvidence.recordCopiedDependencies(command.getStore(), command.getLastVersion1Position());
        }
        return Results.ofOk();
    }

    /** Has the store of {@code session} remember that it gave {@code item} its first quantity, after which no product row applies. */
    public static void recordFirstQuantity(Item item, Session session) {
        item.setFlag(Escrow.Flag.FIRST_QUANTITY_FROM_STORE, true);
        if (session.hasStockRecords() && !session.isRetiring()) {
            session.getDirectives()
                    .addRecordCorrection(item.getKey(), session.getMergedPosition(), 0, 0)
                    .addFirstQuantityKeys(item.getKey());
        }
    }

    /** Returns whether the store of {@code session} was upgraded from version 1 after the backup. */
    boolean hasUpgradedStore(Session session) {
        return restoreEvidence.hasStockRecords(session.getStore());
    }

    /** Returns the record that the original row has replaced, if the shard has yet to merge the store up to that row. */
    OptionalLong findReplacedRecord(Item item, Session session) {
        ReplacedRecords row = restores.isReplaying(session.getStore())
                ? replacedRecords.find(formatKey(session, item.getKey()))
                : null;
        return row != null && row.getPosition() > session.getMergedPosition()
                ? OptionalLong.of(row.getStocks(0))
                : OptionalLong.empty();
    }

    private static String formatKey(Session session, long itemKey) {
        return session.getStore() + "/" + itemKey;
    }
}
