package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.wire.ImportItems;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.json.Field;
import com.valmere.escrow.protocol.json.StrictJsonReader;
import com.valmere.escrow.runtime.http.Problem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Validates the body of one import request, and divides its rows into commands for their shards. Each command is a few
 * milliseconds' work. It touches no shared state, so it runs off the event loop.
 */
final class ImportParser {
    static final int MAX_ROW_COUNT = 20_000;
    private static final int ITEM_ROWS_PER_COMMAND = 400;
    private static final int ACCOUNT_ROWS_PER_COMMAND = 10_000;
    private static final int DEMAND_ROWS_PER_COMMAND = 4_000;

    record ShardCommand(int shard, LedgerCommand.Builder command) {}

    /** @param firstRowByHomeStore has, in the order of the rows, the stores that the ledger must know */
    record Batch(List<ShardCommand> commands, Map<Integer, Integer> firstRowByHomeStore) {}

    private final int shardCount;
    private final List<ShardCommand> commands = new ArrayList<>();
    private final Map<Integer, Integer> firstRowByHomeStore = new LinkedHashMap<>();
    private final LedgerCommand.Builder[] openCommands;
    private final int[] rowCounts;
    private int rowCount;

    // The values of the current row.
    private String sku = "";
    private long accountKey;
    private long points;
    private int store;
    private double unitsPerDay;

    ImportParser(int shardCount) {
        this.shardCount = shardCount;
        this.openCommands = new LedgerCommand.Builder[shardCount + 1];
        this.rowCounts = new int[shardCount + 1];
    }

    Batch parseProducts(byte[] body) {
        ImportItems.Row.Builder row = ImportItems.Row.newBuilder();
        ObjectReader rowReader = new ObjectReader()
                .requireField(Field.SKU, json -> row.setSku(json.readText(1, Skus.MAX_LENGTH)))
                .requireField(Field.NAME, json -> row.setName(json.readText(0, Limits.MAX_TEXT_LENGTH)))
                .requireField(Field.UNIT, json -> row.setUnit(ItemEndpoints.readUnit(json)))
                .requireField(Field.STOCK, json -> row.setStock(json.readInteger(0, Limits.MAX_BALANCE)));
        return parseRows(
                body,
                rowReader,
                () -> addRow(Skus.getShard(row.getSku(), shardCount), ITEM_ROWS_PER_COMMAND)
                        .getImportItemsBuilder()
                        .addRows(row.build()));
    }

    Batch parseAccounts(byte[] body) {
        ObjectReader rowReader = new ObjectReader()
                .requireField(Field.ACCOUNT, json -> accountKey = json.readAccountKey())
                .requireField(Field.POINTS, json -> points = json.readInteger(0, Limits.MAX_BALANCE))
                .allowField(Field.HOME_STORE, this::readHomeStore);
        return parseRows(
                body,
                rowReader,
                () -> addRow(Keys.getShard(accountKey, shardCount), ACCOUNT_ROWS_PER_COMMAND)
                        .getImportAccountsBuilder()
                        .addKeys(accountKey)
                        .addPoints(points)
                        .addHomeStores(store));
    }

    Batch parseDemand(byte[] body) {
        ObjectReader rowReader = new ObjectReader()
                .requireField(Field.STORE, this::readStore)
                .requireField(Field.SKU, json -> sku = json.readText(1, Skus.MAX_LENGTH))
                .requireField(Field.UNITS_PER_DAY, json -> unitsPerDay = json.readNumber(0, Limits.MAX_QUANTITY));
        return parseRows(
                body,
                rowReader,
                () -> addRow(Skus.getShard(sku, shardCount), DEMAND_ROWS_PER_COMMAND)
                        .getImportDemandBuilder()
                        .addStores(store)
                        .addSkus(sku)
                        .addUnitsPerDay(unitsPerDay));
    }

    private void readStore(StrictJsonReader json) {
        store = (int) json.readInteger(1, Limits.MAX_STORE_COUNT);
    }

    private void readHomeStore(StrictJsonReader json) {
        readStore(json);
        firstRowByHomeStore.putIfAbsent(store, rowCount - 1);
    }

    private Batch parseRows(byte[] body, ObjectReader rowReader, Runnable onRow) {
        new ObjectReader()
                .requireField(
                        Field.ROWS,
                        json -> json.readArray(() -> {
                            if (++rowCount > MAX_ROW_COUNT) {
                                throw new Problem(
                                                413,
                                                "too_many_rows",
                                                "rows must have at most " + MAX_ROW_COUNT + " elements")
                                        .addMember("field", "rows");
                            }
                            store = 0;
                            rowReader.readObject(json);
                            onRow.run();
                        }))
                .readBody(body);
        return new Batch(commands, firstRowByHomeStore);
    }

    /** Counts one more row for {@code shard}, and returns the command that takes it. */
    private LedgerCommand.Builder addRow(int shard, int rowsPerCommand) {
        if (rowCounts[shard]++ % rowsPerCommand == 0) {
            openCommands[shard] = LedgerCommand.newBuilder();
            commands.add(new ShardCommand(shard, openCommands[shard]));
        }
        return openCommands[shard];
    }
}
