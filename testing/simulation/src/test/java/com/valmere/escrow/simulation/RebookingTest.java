package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** The hubs' balance, compensations and history after the rebooking of a mistyped delivery or write-off. */
class RebookingTest extends CompensationFixture {
    @ParameterizedTest
    @CsvSource({"24, 4, 0", "15, 0, 5"})
    void aReplacedDeliveryCompensatesOnlyWhatTheRightOneLacks(long rightQuantity, long onHand, long debt) {
        JsonNode mistyped = sellFromMistypedDeliveryInCut();

        postTeaLine("deliveries", rightQuantity, Map.of("replaces", getIdentity(mistyped)));
        simulator.runFor(4 * SETTLE_TIME_MS);

        assertThat(List.of(readTea("on_hand"), readTea("debt"))).containsExactly(onHand, debt);
        assertThat(listQuantities().stream().mapToLong(Long::longValue).sum()).isEqualTo(debt);
        assertCleanAudit();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aVoidThatIsMergedBeforeItsRebookingCompensatesNoCoveredSale() {
        JsonNode mistyped = sellFromMistypedDeliveryInCut();
        postOperation(1, "/v1/voids", Map.of("original", getIdentity(mistyped)));
        simulator.runFor(SETTLE_TIME_MS);

        postTeaLine("deliveries", 24, Map.of());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listQuantities()).isEmpty();
    }

    @Test
    void aCountedWriteOffThatIsVoidedAndBookedAgainIsDeductedOnce() {
        createTea();
        postTeaLine("deliveries", 30, Map.of());
        JsonNode mistyped = postTeaLine("write-offs", 1, Map.of());
        postTeaLine("counts", 20, Map.of());
        postOperation(1, "/v1/voids", Map.of("original", getIdentity(mistyped)));
        simulator.runFor(SETTLE_TIME_MS);

        postTeaLine("write-offs", 10, Map.of());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readTea("on_hand")).isEqualTo(20);
        assertCleanAudit();
    }

    @Test
    void aSalvagedRebookingPrecedesTheCountThatAbsorbedItsOriginal() throws IOException {
        createTea();
        JsonNode mistyped = postTeaLine("deliveries", 240, Map.of());
        postTeaLine("counts", 24, Map.of());
        simulator.runFor(SETTLE_TIME_MS);

        forkStore(
                () -> postTeaLine("deliveries", 24, Map.of("replaces", getIdentity(mistyped))),
                () -> postTeaLine("sales", 1, Map.of()));
        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readTea("on_hand")).isEqualTo(23);
        assertCleanAudit();
    }

    /** Returns the receipt of a delivery of 240, of which the store has sold 20. */
    private JsonNode sellFromMistypedDeliveryInCut() {
        createTea();
        JsonNode mistyped = postTeaLine("deliveries", 240, Map.of());
        SimulatedNetwork.Cut cut = cutOffStore(1);
        postTeaLine("sales", 20, Map.of());
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        return mistyped;
    }

    private JsonNode postTeaLine(String collection, long quantity, Map<String, ?> fields) {
        Map<String, Object> body = new HashMap<>(fields);
        body.put("lines", List.of(Map.of("sku", "tea", "quantity", quantity)));
        return postOperation(1, "/v1/" + collection, body);
    }

    private static Map<String, ?> getIdentity(JsonNode receipt) {
        return Map.of("till", "t", "sequence", receipt.required("sequence"));
    }
}
