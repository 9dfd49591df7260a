package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.http.ObjectReader;
import com.valmere.escrow.hub.wire.ImportItems;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.protocol.Identifiers;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.json.Field;
import com.valmere.escrow.protocol.json.StrictJsonReader;
import com.valmere.escrow.runtime.http.Problem;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Validates the body of one import request, and divides its rows into commands for their shards. Each command is a few
 * milliseconds' work. It touches no shared state, so it runs off the event loop.
 */
final class ImportParser {
    static final int MAX_ROW_COUNT = 20_000;
    private static final int CODE_HASH_LENGTH = 16;
    private static final int ITEM_ROWS_PER_COMMAND = 2_000;
    private static final int ACCOUNT_ROWS_PER_COMMAND = 10_000;
    private static final int STORE_ITEM_ROWS_PER_COMMAND = 4_000;

    record ShardCommand(int shard, LedgerCommand.Builder command) {}

    /**
     * The maps are in the order of the rows.
     *
     * @param fieldsByStore the first field that names each store which the ledger must know
     * @param fieldsBySku the first field that names each item which the ledger must know
     * @param skuLookup covers those skus, and the ones that the ledger may know in another form
     */
    record Batch(
            List<ShardCommand> commands,
            Map<Integer, String> fieldsByStore,
            Map<String, String> fieldsBySku,
            SkuLookup skuLookup) {}

    private final int shardCount;
    private final Map<String, String> resolvedSkus;
    private final List<ShardCommand> commands = new ArrayList<>();
    private final Map<Integer, String> fieldsByStore = new LinkedHashMap<>();
    private final Map<String, String> fieldsBySku = new LinkedHashMap<>();
    private final Set<String> skus = new LinkedHashSet<>();
    private final LedgerCommand.Builder[] openCommands;
    private final int[] rowCounts;
    private int rowCount;

    // The values of the current row.
    private String sku = "";
    private long accountKey;
    private long quantity;
    private int store;
    private double unitsPerDay;
    private boolean isVerbatim;

    /** @param resolvedSkus the replacement of each sku that has one */
    ImportParser(int shardCount, Map<String, String> resolvedSkus) {
        this.resolvedSkus = resolvedSkus;
        this.shardCount = shardCount;
        this.openCommands = new LedgerCommand.Builder[shardCount + 1];
        this.rowCounts = new int[shardCount + 1];
    }

    /** Unless its row is verbatim, a sku that looks altered must be that of an existing item. */
    Batch parseProducts(byte[] body, boolean updatesNames) {
        ImportItems.Row.Builder row = ImportItems.Row.newBuilder();
        ObjectReader rowReader = new ObjectReader()
                .requireField(Field.SKU, this::readSku)
                .requireField(Field.NAME, json -> row.setName(json.readText(0, Limits.MAX_TEXT_LENGTH)))
                .requireField(Field.UNIT, json -> row.setUnit(ItemEndpoints.readUnit(json)))
                .requireField(Field.STOCK, json -> row.setStock(json.readInteger(0, Limits.MAX_BALANCE)))
                .allowField(Field.VERBATIM, json -> isVerbatim = json.readBoolean());
        return parseRows(body, rowReader, () -> {
            if (!isVerbatim && Identifiers.findDefect(sku).isPresent()) {
                requireKnownSku();
            }
            addRow(Skus.getShard(sku, shardCount), ITEM_ROWS_PER_COMMAND)
                    .getImportItemsBuilder()
                    .setUpdatesNames(updatesNames)
                    .addRows(row.setSku(sku).build());
        });
    }

    Batch parseStock(byte[] body, boolean isExported) {
        ObjectReader rowReader = new ObjectReader()
                .requireField(Field.STORE, json -> readKnownStore(json, "store"))
                .requireField(Field.SKU, this::readSku)
                .requireField(Field.STOCK, json -> quantity = json.readInteger(0, Limits.MAX_QUANTITY));
        return parseRows(body, rowReader, () -> {
            requireKnownSku();
            addRow(Skus.getShard(sku, shardCount), STORE_ITEM_ROWS_PER_COMMAND)
                    .getImportStockBuilder()
                    .setIsExported(isExported)
                    .addStores(store)
                    .addSkus(sku)
                    .addQuantities(quantity);
        });
    }

    Batch parseAccounts(byte[] body) {
        ObjectReader rowReader = new ObjectReader()
                .requireField(Field.ACCOUNT, json -> accountKey = json.readAccountKey())
                .requireField(Field.POINTS, json -> quantity = json.readInteger(0, Limits.MAX_BALANCE))
                .allowField(Field.HOME_STORE, json -> readKnownStore(json, "home_store"));
        return parseRows(body, rowReader, this::addBalanceRow);
    }

    /** No hub may see a code, so the client has computed each key. A card has no home store: it starts in the pool. */
    Batch parseGiftCards(byte[] body) {
        ObjectReader rowReader = new ObjectReader()
                .requireField(Field.CODE_HASH, this::readCodeHash)
                .requireField(Field.BALANCE, json -> quantity = json.readInteger(0, Limits.MAX_QUANTITY));
        return parseRows(body, rowReader, this::addBalanceRow);
    }

    private void readCodeHash(StrictJsonReader json) {
        String text = json.readText(CODE_HASH_LENGTH, CODE_HASH_LENGTH);
        if (!text.chars().allMatch(HexFormat::isHexDigit)) {
            throw json.createError("must be " + CODE_HASH_LENGTH + " hexadecimal digits");
        }
        accountKey = Keys.ofGiftCard(HexFormat.fromHexDigitsToLong(text));
    }

    private void addBalanceRow() {
        addRow(Keys.getShard(accountKey, shardCount), ACCOUNT_ROWS_PER_COMMAND)
                .getImportAccountsBuilder()
                .addKeys(accountKey)
                .addPoints(quantity)
                .addHomeStores(store);
    }

    Batch parseDemand(byte[] body) {
        ObjectReader rowReader = new ObjectReader()
                .requireField(Field.STORE, this::readStore)
                .requireField(Field.SKU, this::readSku)
                .requireField(Field.UNITS_PER_DAY, json -> unitsPerDay = json.readNumber(0, Limits.MAX_QUANTITY));
        return parseRows(
                body,
                rowReader,
                () -> addRow(Skus.getShard(sku, shardCount), STORE_ITEM_ROWS_PER_COMMAND)
                        .getImportDemandBuilder()
                        .addStores(store)
                        .addSkus(sku)
                        .addUnitsPerDay(unitsPerDay));
    }

    private void readStore(StrictJsonReader json) {
        store = (int) json.readInteger(1, Limits.MAX_STORE_COUNT);
    }

    private void readKnownStore(StrictJsonReader json, String fieldName) {
        readStore(json);
        fieldsByStore.computeIfAbsent(store, _ -> formatField(fieldName));
    }

    private void readSku(StrictJsonReader json) {
        sku = json.readText(1, Skus.MAX_LENGTH);
    }

    private void readRow(ObjectReader rowReader, StrictJsonReader json) {
        store = 0;
        isVerbatim = false;
        rowReader.readObject(json);
        if (!isVerbatim) {
            sku = resolvedSkus.getOrDefault(sku, sku);
            skus.add(sku);
        }
    }

    private void requireKnownSku() {
        fieldsBySku.computeIfAbsent(sku, _ -> formatField("sku"));
    }

    private String formatField(String fieldName) {
        return "rows[" + (rowCount - 1) + "]." + fieldName;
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
                            readRow(rowReader, json);
                            onRow.run();
                        }))
                .readBody(body);
        skus.removeIf(text -> !fieldsBySku.containsKey(text) && !SkuLookup.hasOtherForms(text));
        return new Batch(commands, fieldsByStore, fieldsBySku, new SkuLookup(skus, shardCount));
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
