package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A void lowers the units that an undo can charge to a store only if that store made the sale in a cut. */
class VoidedBacklogSaleTest extends RestoreFixture {
    enum Restore {
        NONE,
        BEFORE_VOID,
        AFTER_VOID
    }

    @ParameterizedTest
    @CsvSource({
        "true, false, NONE",
        "true, false, BEFORE_VOID",
        "true, false, AFTER_VOID",
        "false, true, NONE",
        "false, false, BEFORE_VOID",
        "false, true, AFTER_VOID"
    })
    void onlyTheRemainingSaleOfACutIsCompensated(boolean isSaleInCut, boolean isVoidInCut, Restore restore)
            throws IOException {
        createTea();
        postTea(1, "/v1/deliveries", 6);
        postTea(2, "/v1/deliveries", 6);
        postTea(2, "/v1/deliveries", 50);
        long deliverySequence = lastSequence;
        postTea(2, "/v1/sales", 20);
        simulator.runFor(COMPACTION_TIME_MS);
        runAtFirstStore(true, () -> postTea(1, "/v1/sales", 2));
        runAtFirstStore(isSaleInCut, () -> postTea(1, "/v1/sales", 3));
        if (restore == Restore.BEFORE_VOID) {
            restoreHubs();
        }
        runAtFirstStore(isVoidInCut, () -> voidOperation(1, lastSequence));
        if (restore == Restore.AFTER_VOID) {
            restoreHubs();
        }

        voidOperation(2, deliverySequence);
        simulator.runFor(SETTLE_TIME_MS);

        JsonNode item = callHub("GET", "/v1/items/tea", null);
        assertThat(item.required("compensated").asLong()).isEqualTo(2);
        assertThat(item.required("shortfall").asLong()).isEqualTo(8);
    }

    private void voidOperation(int store, long sequence) {
        postOperation(store, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", sequence)));
    }

    private void runAtFirstStore(boolean isInCut, Runnable action) {
        if (isInCut) {
            SimulatedNetwork.Cut cut = cutStore();
            simulator.runFor(SETTLE_TIME_MS);
            action.run();
            cut.heal();
        } else {
            action.run();
        }
        simulator.runFor(SETTLE_TIME_MS);
    }
}
