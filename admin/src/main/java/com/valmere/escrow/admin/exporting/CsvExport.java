package com.valmere.escrow.admin.exporting;

import com.valmere.escrow.admin.SpreadsheetText;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.hub.http.QueryParameters;
import de.siegmar.fastcsv.writer.CsvWriter;
import java.io.IOException;
import java.io.Writer;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the ledger's balances as CSV that a spreadsheet opens without running a formula, rounding an identifier or
 * misreading UTF-8. It streams, and holds only the skus whose stock records exceed their on_hand.
 */
public final class CsvExport {
    private static final char BYTE_ORDER_MARK = '\uFEFF';

    public enum Subject {
        PRODUCTS,
        STOCK,
        ACCOUNTS,
        GIFT_CARDS;

        /** The command line accepts this spelling, which is that of {@code import}, and the constant's name. */
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    private CsvExport() {}

    /** Returns the number of rows. Unless {@code protectsText}, text is written unchanged, for a program to read. */
    public static long exportBalances(HubClient hubs, Subject subject, Writer output, boolean protectsText)
            throws IOException {
        return switch (subject) {
            case PRODUCTS ->
                writeRows(
                        hubs.streamList("/v1/items", "items", QueryParameters.MAX_LIMIT),
                        "sku,name,unit,on_hand,debt,sold,held,compensated,imported,adjusted,blocked",
                        output,
                        protectsText);
            case STOCK ->
                writeRows(streamStock(hubs), "store,sku,stock,held,exclusive,excess_stock", output, protectsText);
            case ACCOUNTS ->
                writeRows(
                        streamBalances(hubs, "account"),
                        "account,balance,debt,held,imported,is_parked",
                        output,
                        protectsText);
            case GIFT_CARDS ->
                writeRows(streamBalances(hubs, "gift_card"), "gift_card_id,balance,held", output, protectsText);
        };
    }

    static long writeRows(Stream<JsonNode> rows, String header, Writer output, boolean protectsText)
            throws IOException {
        if (protectsText) {
            output.write(BYTE_ORDER_MARK);
        }
        List<String> columns = List.of(header.split(","));
        CsvWriter csv = CsvWriter.builder().build(output).writeRecord(columns);
        long rowCount = 0;
        for (Iterator<JsonNode> iterator = rows.iterator(); iterator.hasNext(); rowCount++) {
            JsonNode row = iterator.next();
            csv.writeRecord(columns.stream()
                    .map(row::required)
                    .map(value -> protectsText && value.isString()
                            ? SpreadsheetText.protectText(value.asString())
                            : value.asString())
                    .toList());
        }
        csv.flush();
        return rowCount;
    }

    private static Stream<JsonNode> streamStock(HubClient hubs) {
        Map<String, Long> excessStockBySku = hubs.streamList("/v1/items", "items", QueryParameters.MAX_LIMIT)
                .filter(item -> computeExcessStock(item) > 0)
                .collect(Collectors.toMap(item -> item.required("sku").asString(), CsvExport::computeExcessStock));
        return hubs.listStores().stream()
                .flatMap(store -> hubs.streamList(
                                "/v1/stores/" + store.store() + "/stock", "stock", QueryParameters.MAX_LIMIT)
                        .map(row -> ((ObjectNode) row)
                                .put("store", store.store())
                                .put(
                                        "excess_stock",
                                        excessStockBySku.getOrDefault(
                                                row.required("sku").asString(), 0L))));
    }

    /** Returns the sum of the stock records of {@code item}, less its on_hand. */
    private static long computeExcessStock(JsonNode item) {
        return -item.required("unlocated").asLong()
                - item.required("debt").asLong()
                - item.required("shortfall").asLong();
    }

    private static Stream<JsonNode> streamBalances(HubClient hubs, String kind) {
        return hubs.streamList("/v1/balances", "balances", QueryParameters.MAX_LIMIT)
                .filter(balance -> balance.required("kind").asString().equals(kind));
    }
}
