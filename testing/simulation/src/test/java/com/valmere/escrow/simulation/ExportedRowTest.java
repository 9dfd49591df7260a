package com.valmere.escrow.simulation;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Store 1 has 5 units, of which 2 are ordered, so its exported record is 3. */
class ExportedRowTest extends OrderFixture {
    @ParameterizedTest
    @CsvSource({"true, 3, 3", "true, 4, 2", "false, 3, 1"})
    void onlyAnUnchangedExportedRowExcludesTheOrders(boolean isExported, long rowQuantity, long expectedStock) {
        placeOrder(2);
        simulator.runFor(UPLOAD_TIME_MS);

        callHub(
                "POST",
                "/v1/imports/stock?exported=" + isExported,
                Map.of("rows", List.of(Map.of("store", 1, "sku", SKU, "stock", rowQuantity))));

        assertStock(expectedStock, 2);
    }
}
