package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock rows are not repeated after a restore, because the stores' logs have them. */
class OmittedStockRowTest extends ResetFixture {
    /** Each has 60 unlocated units. Stores 1 and 2 swap their roles for the second one. */
    private static final List<String> SKUS = List.of("tea", "milk");

    @Override
    boolean hasRepository() {
        return false;
    }

    /** Each step of {@code history} is a store, an operation and a quantity. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "1 row 40, 1 sales 1, 1 counts 4, 1 counts 40",
                "1 row 40, 1 sales 1, 1 counts 4, 1 sales 1, 1 counts 39",
                "1 row 40, 1 sales 1, 1 counts 4, 2 counts 56",
                "1 row 40, 2 counts 50, 1 sales 1, 1 counts 38",
                "1 row 40, 2 counts 50, 1 counts 4",
                "1 row 40, 2 counts 50, 1 counts 45",
                "1 row 40, 2 counts 50, 1 counts 4, 1 counts 30",
                "1 row 40, 1 counts 4, 2 counts 50, 1 counts 40",
                "1 row 40, 1 counts 40, 1 counts 4, 2 counts 50",
                "2 counts 50, 1 row 40, 1 sales 1, 1 counts 30",
                "1 row 90, 1 sales 70, 1 counts 15",
                "1 row 40, 2 row 40, 1 counts 41, 1 counts 4",
                "1 row 40, 2 row 40, 1 counts 4, 2 counts 30",
                "1 row 40, 2 row 40, 1 sales 1, 2 sales 1, 1 counts 30, 2 counts 45"
            })
    void twoRestoresKeepTheBalance(String history) throws IOException {
        for (String sku : SKUS) {
            callHub(
                    "POST",
                    "/v1/imports/products",
                    Map.of("rows", List.of(Map.of("sku", sku, "name", sku, "unit", "each", "stock", 60))));
        }
        simulator.runFor(UPLOAD_TIME_MS);
        List<Map<NodeId, SimulatedDisk>> backupCopies =
                List.of(createBackups(listHubNodes()), createBackups(listHubNodes()));
        for (String step : history.split(", ", -1)) {
            String[] words = step.split(" ", -1);
            int store = Integer.parseInt(words[0]);
            runStep(store, words[1], SKUS.getFirst(), Long.parseLong(words[2]));
            runStep(3 - store, words[1], SKUS.getLast(), Long.parseLong(words[2]));
            simulator.runFor(UPLOAD_TIME_MS);
        }
        List<Long> expectedBalances = listBalances();

        for (Map<NodeId, SimulatedDisk> backups : backupCopies) {
            restoreBackups(listHubNodes(), backups);
            simulator.runFor(2 * SETTLE_TIME_MS);
            finishRestore();
            simulator.runFor(SETTLE_TIME_MS);

            assertThat(listBalances()).isEqualTo(expectedBalances);
            assertThat(callHub("GET", "/v1/compensations", null).findValuesAsString("quantity"))
                    .isEmpty();
            assertCleanAudit();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1 counts 40, 2 row 40, 1 counts 4",
                "1 counts 40, 2 row 40, 1 counts 4, 1 counts 10",
                "1 counts 40, 2 row 40, 1 counts 4, 2 counts 45",
                "1 counts 40, 2 row 40, 1 counts 4, 2 sales 1, 2 counts 30",
                "1 counts 40, 2 row 40, 2 sales 1, 2 counts 30, 1 counts 4",
                "1 counts 4, 2 row 40, 1 counts 40, 2 sales 1, 2 counts 30",
                "1 counts 40, 2 row 40, 2 counts 45, 1 counts 4"
            })
    void aCorrectionDoesNotReviseAnotherStoresOmittedRow(String history) throws IOException {
        twoRestoresKeepTheBalance(history);
    }

    private void runStep(int store, String operation, String sku, long quantity) {
        if (operation.equals("row")) {
            callHub(
                    "POST",
                    "/v1/imports/stock",
                    Map.of("rows", List.of(Map.of("store", store, "sku", sku, "stock", quantity))));
        } else {
            postOperation(
                    store, "/v1/" + operation, Map.of("lines", List.of(Map.of("sku", sku, "quantity", quantity))));
        }
    }

    private List<Long> listBalances() {
        return SKUS.stream()
                .map(sku -> callHub("GET", "/v1/items/" + sku, null)
                        .required("on_hand")
                        .asLong())
                .toList();
    }
}
