package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.archive.backup.HistoryRestore;
import com.valmere.escrow.hub.backup.BackupLocation;
import com.valmere.escrow.hub.backup.BackupRepository;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What the hubs withhold while their repository is down, and what they do not. */
class OutputGateTest extends RestoreFixture {
    @Override
    long getDeduplicationWindowMs() {
        return 0;
    }

    @Test
    void writesAreNotAcknowledgedButReadsAndBlocksWork() {
        repository.setDown(true);

        assertThat(sendToHub("PUT", "/v1/items/tea", "{'name':'Tea'}")).isEqualTo("503 backup_unavailable");
        assertThat(sendToHub("PUT", "/v1/items/apple", "{'blocked':true}")).isEqualTo("503 backup_unavailable");
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(sendToHub("PUT", "/v1/items/mate", "{'name':'Mate'}")).isEqualTo("503 backup_unavailable");
        assertThat(sendToHub("GET", "/v1/items/tea", "")).isEqualTo("404 unknown_item");
        assertThat(client.awaitAnswer(createSale(1)).body().get("code").asString())
                .isEqualTo("item_blocked");
        JsonNode status = callHub("GET", "/v1/backup", null);
        assertThat(status.findValuesAsString("error")).anyMatch(error -> error.contains("Connection refused"));
        assertThat(status.findValues("lag_ms")).anyMatch(lag -> lag.asLong() >= SETTLE_TIME_MS);

        repository.setDown(false);
        createTea();
        assertThat(getTeaOnHand()).isZero();
    }

    @Test
    void chargeStaysPendingAndThenRunsOnce() {
        repository.setDown(true);
        client.await(createCharge(10));
        simulator.runFor(4 * SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isZero();
        assertThat(callHub("GET", "/v1/external-actions", null).findValuesAsString("state"))
                .containsExactly("pending");

        repository.setDown(false);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isOne();
        assertThat(callHub("GET", "/v1/external-actions", null).findValuesAsString("state"))
                .containsExactly("done");
    }

    @Test
    void exportNamesTheBackupAsTheCauseOfItsRefusal() {
        repository.setDown(true);
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(sendToHub("GET", "/v1/export", "")).isEqualTo("503 backup_unavailable");
        assertThat(sendToHub("GET", "/v1/feed?after=latest", "")).isEqualTo("503 backup_unavailable");
    }

    @Test
    void refusedExportsDoNotCountAsUnfinished() {
        repository.setDown(true);
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);
        for (int attempt = 0; attempt < 10; attempt++) {
            assertThat(sendToHub("GET", "/v1/export", "")).startsWith("503");
        }
        repository.setDown(false);
        simulator.runFor(SETTLE_TIME_MS);

        // Three hubs have eight exports each.
        for (int index = 0; index < 24; index++) {
            assertThat(sendToHub("GET", "/v1/export?limit=1", "")).isEqualTo("200 ");
        }
    }

    @Test
    void feedWithholdsWhatARestoreWouldLose() throws IOException {
        readFeed("");
        repository.setDown(true);
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);
        JsonNode page = callHub("GET", "/v1/feed?after=" + feedCursor, null);
        assertThat(page.get("entries")).isEmpty();
        assertThat(page.get("lagging_stores")).map(JsonNode::asInt).containsExactly(1);

        postOperation(1, "/v1/counts", Map.of("lines", List.of(Map.of("sku", "apple", "quantity", 20_000))));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(sendToHub("GET", "/v1/feed?after=" + feedCursor, "")).isEqualTo("503 backup_unavailable");
        assertThat(readFeed("&consistency=stale")).isEmpty();

        HostSteps.destroyHubs(simulator, cluster);
        repository.setDown(false);
        restoreHubs();

        assertThat(readFeed(""))
                .map(entry -> entry.get("type").asString())
                .containsExactlyInAnyOrder("operation", "operation", "adjustment");
    }

    @Test
    void restoredShardArchivesNothingThatItHasNotMerged() throws IOException {
        repository.setDown(true);
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        assertThat(listArchivedSequences()).hasSize(1);
        HostSteps.destroyHubs(simulator, cluster);
        repository.setDown(false);
        SimulatedNetwork.Cut reportCut = simulator
                .getNetwork()
                .addFilter((sender, recipient, channel, _) ->
                        sender.role() != NodeId.Role.HUB || !isStore(recipient, 1) || channel == Channel.ARCHIVE);

        restoreHubs();
        assertThat(listArchivedSequences()).isEmpty();

        reportCut.heal();
        assertRecovered(1);
    }

    @Test
    void hubsOnOldDisksServeOnlyTheirBackupStatus() throws IOException {
        Map<NodeId, SimulatedDisk> oldDisks = createBackups(listHubNodes());
        adjustItem("lost");

        restoreBackups(listHubNodes(), oldDisks);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(List.of("/v1/items/apple", "/v1/items/apple?consistency=stale", "/v1/feed"))
                .map(target -> sendToHub("GET", target, ""))
                .containsOnly("503 superseded");
        assertThat(callHub("GET", "/v1/backup", null).findValuesAsString("is_superseded"))
                .contains("true");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lossyRestoreRewindsACursorOnce(boolean losesHubEntry) throws IOException {
        callHub("DELETE", "/v1/backup", null);
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        Map<NodeId, SimulatedDisk> oldDisks = createBackups(listHubNodes());
        sellItems(1, 1);
        if (losesHubEntry) {
            adjustItem("lost");
        }
        simulator.runFor(UPLOAD_TIME_MS);
        List<JsonNode> operations = readFeed("").stream()
                .filter(entry -> entry.get("type").asString().equals("operation"))
                .toList();
        restoreBackups(listHubNodes(), oldDisks);
        simulator.runFor(2 * SETTLE_TIME_MS);

        JsonNode problem = client.awaitAnswer(Request.ofGet(HUB_NODES, "/v1/feed?after=" + feedCursor))
                .body();

        assertThat(problem.path("code").asString("")).isEqualTo("ledger_restored");
        feedCursor = problem.required("cursor").asString();
        assertThat(operations).hasSize(2).isSubsetOf(readFeed(""));
        assertThat(callHub("GET", "/v1/backup", null).findValuesAsString("awaits_finish_restore"))
                .containsOnly("true");
        assertThat(callHub("POST", "/v1/backup/finish-restore", null).findValuesAsString("awaits_finish_restore"))
                .containsOnly("false");
    }

    @Test
    void disablingTheBackupReleasesEverything() {
        readFeed("");
        repository.setDown(true);
        client.await(createCharge(10));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("DELETE", "/v1/backup", null).get("is_enabled").asBoolean())
                .isFalse();
        createTea();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isOne();
        assertThat(readFeed(""))
                .map(entry -> entry.at("/data/type").asString(""))
                .contains("supplier_charge");
    }

    @Test
    void anotherRepositoryGetsTheEarlierHistory() throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        assertThat(sendToHub("PUT", "/v1/backup", "{'url':'ftp://host/backup'}"))
                .isEqualTo("400 invalid_field");

        assertThat(callHub("PUT", "/v1/backup", Map.of("url", "file:/other"))
                        .get("url")
                        .asString())
                .isEqualTo("file:/other");
        simulator.runFor(SETTLE_TIME_MS);

        BackupRepository other = repository.openRepository(new BackupLocation("file:/other", null));
        assertThat(HistoryRestore.verifyHistory(other, 1).operationCount()).isOne();
    }

    @Test
    void importThatIsRepeatedWithItsKeyReportsItsRowsAsApplied() {
        Map<String, ?> body = Map.of("rows", List.of(Map.of("sku", "tea", "name", "Tea", "unit", "each", "stock", 5)));
        repository.setDown(true);
        simulator.schedule(SETTLE_TIME_MS, () -> repository.setDown(false));

        JsonNode first = client.await(
                new Request(HUB_NODES, "POST", "/v1/imports/products", Map.of("Idempotency-Key", "a"), body));
        JsonNode second = client.await(
                new Request(HUB_NODES, "POST", "/v1/imports/products", Map.of("Idempotency-Key", "b"), body));

        assertThat(List.of(first, second))
                .map(counts -> counts.get("applied_count") + "+" + counts.get("skipped_count"))
                .containsExactly("1+0", "0+1");
    }

    /** Sends one attempt, and returns its status and problem code. In {@code body}, an apostrophe stands for a quotation mark. */
    private String sendToHub(String method, String target, String body) {
        HttpResponse response = simulator.await(simulator
                .getHost(HUB_NODES.getFirst())
                .sendRequest(method, target, Map.of(), body.replace('\'', '"').getBytes(StandardCharsets.UTF_8)));
        return response.status() + " "
                + Json.MAPPER.readTree(response.body()).path("code").asString("");
    }
}
