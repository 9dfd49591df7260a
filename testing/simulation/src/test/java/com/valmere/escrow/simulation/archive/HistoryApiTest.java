package com.valmere.escrow.simulation.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class HistoryApiTest {
    private final ArchiveCluster cluster = new ArchiveCluster(1, 2);

    @BeforeEach
    void archiveHistory() {
        cluster.getLog(1).appendEvents(30);
        cluster.awaitAllHubs(1);
    }

    @Test
    void findsAnOperationByIdentityWithItsSkus() {
        JsonNode operation = cluster.getJson(3, "/v1/stores/1/operations/till-1/5");

        Line line = ((Operation.Sale) FakeEventLog.createSale(21).request().operation())
                .lines()
                .getFirst();
        assertThat(operation.get("position").asLong()).isEqualTo(21);
        assertThat(operation.at("/lines/0/sku").asString()).isEqualTo("sku-" + line.itemKey());
        assertThat(operation.get("complete_through").asLong()).isEqualTo(30);
    }

    @Test
    void endsPagingOnThePageOfTheLastOperation() {
        JsonNode first = cluster.getJson(1, "/v1/stores/1/operations?after=19&limit=5");
        JsonNode second = cluster.getJson(1, "/v1/stores/1/operations?limit=4&after=" + first.get("next"));

        assertThat(first.get("operations").findValuesAsString("position"))
                .containsExactly("21", "22", "23", "24", "25");
        assertThat(second.get("operations")).hasSize(4);
        assertThat(second.get("next").isNull()).isTrue();
    }

    @Test
    void endsAPageOfLongTextsBeforeItExceedsTheMessageSize() {
        String text = "€".repeat(Limits.MAX_TEXT_LENGTH);
        cluster.getLog(1).operationFactory = position -> {
            Identity identity = new Identity("€".repeat(Limits.MAX_TILL_LENGTH), position);
            TillRequest request = new TillRequest(identity, new Operation.SupplierCharge(text, 1), text, null);
            return new RecordedOperation(position, position, Mode.CONNECTED, request, null);
        };
        cluster.getLog(1).appendEvents(11_200);
        cluster.awaitAllHubs(1);

        cluster.assertCompleteHistory(1, 1);
    }

    @ParameterizedTest
    @CsvSource({
        "/v1/stores/1/operations/till-1/99, 404, not_found",
        "/v1/stores/3/operations, 404, unknown_store",
        "/v1/stores/0/operations, 400, invalid_field",
        "/v1/stores/1/operations?after=x, 400, invalid_field",
        "/v1/stores/1/operations?limit=0, 400, invalid_field",
        "/v1/stores/1/operations/till-1/-1, 400, invalid_field"
    })
    void answersWithAProblem(String target, int expectedStatus, String expectedCode) {
        HttpResponse response = cluster.sendGet(1, target);

        JsonNode body = Json.MAPPER.readTree(response.body());
        assertThat(response.status()).isEqualTo(expectedStatus);
        assertThat(body.get("code").asString()).isEqualTo(expectedCode);
        assertThat(body.has("complete_through")).isEqualTo(expectedStatus == 404);
    }

    @Test
    void waitsForASaleThatTheLedgerHasMerged() {
        cluster.getLog(1).appendEvents(1);
        cluster.mergedPositions[1] = 31;

        assertThat(cluster.getJson(2, "/v1/stores/1/operations/till-3/7")
                        .get("position")
                        .asLong())
                .isEqualTo(31);
    }

    @Test
    void refusesALastPageWithoutAQuorumUnlessStaleIsAllowed() {
        cluster.isLedgerAvailable = false;

        assertThat(cluster.sendGet(1, "/v1/stores/1/operations").status()).isEqualTo(503);
        assertThat(cluster.getJson(1, "/v1/stores/1/operations?consistency=stale")
                        .get("operations"))
                .hasSize(27);
    }

    @Test
    void readsFromAnotherHubWhileTheArchiveNodeIsDown() {
        cluster.simulator.getHost(NodeId.ofHub(2, 1)).crash();

        cluster.assertCompleteHistory(2, 1);
    }
}
