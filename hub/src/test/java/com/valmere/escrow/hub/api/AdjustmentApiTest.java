package com.valmere.escrow.hub.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.SimulatedHubs;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The fields that undo an adjustment, or repeat a lost one. */
class AdjustmentApiTest {
    private final SimulatedHubs hubs = new SimulatedHubs(1, 1);

    @BeforeEach
    void postOriginal() {
        hubs.importProduct("milk", 10);
        hubs.adjustItem("milk", "original", "{'quantity':500,'reason':'typo'}");
    }

    @Test
    void reversalUndoesItsOriginalOnceAndInItsPeriod() {
        hubs.simulator.runFor(1_000);
        String body = "{'quantity':-500,'reason':'undo','reverses':'original'}";

        assertThat(hubs.adjustItem("milk", "undo", body).status()).isEqualTo(201);
        assertThat(hubs.adjustItem("milk", "undo", body).headers()).containsKey("Idempotent-Replayed");
        assertThat(hubs.adjustItem("milk", "second", body).getText("code")).isEqualTo("conflict");

        assertThat(hubs.get("/v1/items/milk").getLong("on_hand")).isEqualTo(10);
        JsonNode feed = hubs.get("/v1/feed").body();
        assertThat(feed.findValuesAsString("reverses")).containsExactly("original");
        List<String> times = feed.findValuesAsString("effective_at");
        assertThat(times).containsExactly(times.getFirst(), times.getFirst());
    }

    @Test
    void repetitionKeepsItsEffectiveTime() {
        String time =
                hubs.get("/v1/feed").body().findValuesAsString("effective_at").getFirst();
        hubs.simulator.runFor(1_000);

        hubs.adjustItem("milk", "lost", "{'quantity':5,'reason':'repeat','effective_at':'" + time + "'}");

        assertThat(hubs.get("/v1/feed").body().findValuesAsString("effective_at"))
                .containsExactly(time, time);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'quantity':-500,'reverses':'unknown'                                        | conflict
            'quantity':-499,'reverses':'original'                                       | conflict
            'quantity':-500,'reverses':'original','effective_at':'2020-01-01T00:00:00Z' | invalid_field
            'quantity':5,'effective_at':'2020-02-31T00:00:00Z'                          | invalid_field
            'quantity':5,'effective_at':'1970-01-01T00:00:00Z'                          | invalid_field
            'quantity':5,'effective_at':'+999999999-01-01T00:00:00Z'                    | invalid_field
            'quantity':5,'effective_at':'2999-01-01T00:00:00Z'                          | conflict
            """)
    void invalidRequestChangesNothing(String fields, String expectedCode) {
        assertThat(hubs.adjustItem("milk", "bad", "{'reason':'test'," + fields + "}")
                        .getText("code"))
                .isEqualTo(expectedCode);

        assertThat(hubs.get("/v1/items/milk").getLong("on_hand")).isEqualTo(510);
    }
}
