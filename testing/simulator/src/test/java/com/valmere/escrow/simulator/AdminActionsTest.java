package com.valmere.escrow.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.actions.ActionBackup;
import com.valmere.escrow.runtime.actions.AdminActions;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The log of administrative actions, on hub nodes whose only endpoint is a stub write. */
class AdminActionsTest {
    private static final List<NodeId> NODES = Stream.of(1, 2)
            .flatMap(shard -> NodeId.ofHub(1, shard).getGroupMembers().stream())
            .toList();
    private static final NodeId ORIGIN = NODES.get(0);
    private static final NodeId READER = NODES.get(3);

    private Simulator simulator = new Simulator(1, 2);
    private long maxLogSizeBytes = 256 << 20;
    private final List<String> executedSkus = new ArrayList<>();
    private final List<JsonNode> entries = new ArrayList<>();
    private String cursorQuery = "";
    private boolean hasGap;

    @Test
    void recordsTheCallerAndTheResultButNoCode() {
        startNodes(NODES);
        String body = """
                {"code": "SECRET1", "Code": 6006, "to_code": "SECRET2", "gift_card_key": "SECRET3", "url": "s3://SECRET4",
                 "gift_card": {"name": "SECRET5"}, "name": "=<b>\\"\\n\\ud800", "blocked": true}""";

        assertThat(putItem(ORIGIN, "missing", Map.of("On-Behalf-Of", "UTF-8''Zo%C3%AB+1"), body)
                        .status())
                .isEqualTo(404);
        readPages(READER, 10);

        assertThat(entries).map(entry -> entry.required("phase").asString()).containsExactly("started", "finished");
        JsonNode entry = entries.getLast();
        assertThat(entry.required("id")).isEqualTo(entries.getFirst().required("id"));
        assertThat(entry.required("actor").asString()).isEqualTo("Zoë+1");
        assertThat(entry.required("error").asString()).isEqualTo("unknown_item");
        assertThat(entry.required("fields"))
                .isEqualTo(Json.MAPPER.valueToTree(Map.of("name", "=<b>\"\n?", "blocked", true)));
        assertThat(entries.toString()).doesNotContain("SECRET");
    }

    @Test
    void refusesAnInvalidActorOrCursorByName() {
        startNodes(NODES);
        for (String actor : List.of("", "a".repeat(257), "a\tb", "UTF-8''a%0Ab", "UTF-8''%", "\u00d6")) {
            assertInvalidField(putItem(ORIGIN, "a", Map.of("On-Behalf-Of", actor), "{}"), "On-Behalf-Of");
        }
        for (String cursor : List.of("", "!", "AAAA", "MDAwMDAwMDEgCg")) {
            assertInvalidField(
                    simulator.await(simulator.getHost(READER).sendGet("/v1/admin-actions?after=" + cursor)), "after");
        }
        assertThat(executedSkus).isEmpty();
    }

    @Test
    void runsNoWriteThatItCannotRecord() {
        startNodes(NODES);
        simulator.getHost(ORIGIN).getDisk().setFull(true);
        assertThat(putItem(ORIGIN, "a").status()).isEqualTo(503);
        assertThat(executedSkus).isEmpty();

        simulator.getHost(ORIGIN).getDisk().setFull(false);
        assertThat(putItem(ORIGIN, "b").status()).isEqualTo(200);
    }

    @Test
    void acknowledgesNoWriteThatOnlyOneDiskHas() {
        startNodes(NODES);
        simulator.getNetwork().isolate(ORIGIN::equals);

        assertThat(putItem(ORIGIN, "a").status()).isEqualTo(503);
    }

    @Test
    void namesMissingNodesAndSkipsNothingOfTheirs() {
        startNodes(NODES);
        simulator.getHost(NODES.get(2)).crash();
        putItem(ORIGIN, "a");
        simulator.getHost(ORIGIN).crash();
        startNodes(List.of(NODES.get(2)));
        simulator.getHost(NODES.get(1)).crash();

        JsonNode page = readPages(READER, 10);
        assertThat(page.required("is_complete").asBoolean()).isFalse();
        assertThat(page.required("missing_nodes").values())
                .map(JsonNode::asString)
                .containsExactly("hub-1-1", "hub-2-1");

        startNodes(NODES.subList(0, 2));
        assertThat(readPages(READER, 10).required("is_complete").asBoolean()).isTrue();
        assertThat(listFinishedSkus()).containsExactly("a");
    }

    @Test
    void repairsADamagedSegmentFromAPeer() throws IOException {
        startNodes(NODES);
        putItem(ORIGIN, "a");
        SimulatedDisk disk = simulator.getHost(ORIGIN).getDisk();
        disk.flipBit(disk.listAllPaths().getFirst(), 200);

        assertThat(simulator
                        .await(simulator.getHost(READER).sendGet("/v1/admin-actions"))
                        .status())
                .isEqualTo(503);
        assertThat(putItem(ORIGIN, "b").status()).isEqualTo(200);
        readPages(READER, 10);
        assertThat(listFinishedSkus()).containsExactly("a", "b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tellsAReaderOfAGapInALogThatItHasReadNothingOf(boolean hadEntries) throws IOException {
        maxLogSizeBytes = 256 << 10;
        startNodes(NODES);
        putItem(READER, "other");
        simulator.runFor(1_000);
        if (hadEntries) {
            putItem(ORIGIN, "first");
        }
        JsonNode page = Json.MAPPER.readTree(simulator
                .await(simulator.getHost(READER).sendGet("/v1/admin-actions?limit=1"))
                .body());
        cursorQuery = "&after=" + page.required("cursor").asString();
        for (int i = 0; i < 1_000; i++) {
            putItem(ORIGIN, "sku" + i);
        }
        simulator.runFor(30_000);

        readPages(READER, 10);

        assertThat(listFinishedSkus()).doesNotContain("sku0");
        assertThat(hasGap).isTrue();

        hasGap = false;
        cursorQuery = "";
        readPages(READER, 1);
        assertThat(hasGap)
                .as("a new reader has missed nothing after its cursor")
                .isFalse();
    }

    @Test
    void deletesTheOldestEntriesAndTellsAReaderThatMissedSome() throws IOException {
        maxLogSizeBytes = 256 << 10;
        startNodes(NODES);
        putItem(ORIGIN, "first");
        readPages(READER, 10);
        assertThat(hasGap).isFalse();
        for (int i = 0; i < 1_000; i++) {
            putItem(ORIGIN, "sku" + i);
        }
        simulator.runFor(30_000);

        for (NodeId node : ORIGIN.getGroupMembers()) {
            assertThat(simulator.getHost(node).getDisk().listAllPaths()).hasSize(4);
        }
        readPages(READER, 10);
        assertThat(hasGap).isTrue();
        assertThat(listFinishedSkus()).endsWith("sku999").doesNotContain("sku0");
    }

    @Test
    void readsEachAcknowledgedActionOnceThroughLostDisksAndClockJumps() {
        for (long seed = 0; seed < 20; seed++) {
            simulator = new Simulator(seed, 2);
            entries.clear();
            cursorQuery = "";
            runFaults();
        }
    }

    private void runFaults() {
        RandomGenerator random = simulator.createRandom();
        List<String> acknowledgedSkus = new ArrayList<>();
        startNodes(NODES);
        for (int round = 0; round < 12; round++) {
            SimulatedHost victim = simulator.getHost(NODES.get(random.nextInt(3)));
            for (int i = 0; i < 30; i++) {
                String sku = round + "-" + i;
                simulator
                        .getHost(NODES.get(random.nextInt(NODES.size())))
                        .sendRequest("PUT", "/v1/items/" + sku, Map.of(), new byte[0])
                        .thenAccept(response -> {
                            if (response.status() == 200) {
                                acknowledgedSkus.add(sku);
                            }
                        })
                        .exceptionally(_ -> null);
                simulator.runFor(random.nextInt(3));
                if (i == 20) {
                    victim.losePower();
                }
            }
            simulator.runFor(100);
            if (random.nextBoolean()) {
                assertThat(readPages(READER, random.nextInt(1, 50))
                                .required("is_complete")
                                .asBoolean())
                        .isTrue();
                assertThat(listFinishedSkus()).containsAll(acknowledgedSkus);
            }
            if (random.nextBoolean()) {
                victim.wipeDisk();
            }
            victim.shiftWallClock(-random.nextInt(100_000));
            startNode(victim.getId());
            if (putItem(victim.getId(), "restart-" + round).status() == 200) {
                acknowledgedSkus.add("restart-" + round);
            }
            simulator.runFor(12_000);
        }
        readPages(ORIGIN, 1_000);
        assertThat(acknowledgedSkus).hasSizeGreaterThan(200);
        assertThat(listFinishedSkus()).doesNotHaveDuplicates().containsAll(acknowledgedSkus);
    }

    private void startNodes(List<NodeId> nodes) {
        nodes.forEach(this::startNode);
        simulator.runFor(3_000);
    }

    private void startNode(NodeId node) {
        SimulatedHost host = simulator.getHost(node);
        NodeContext context = host.start();
        new AdminActions(context, host.getRoutes(), ActionBackup.NONE, maxLogSizeBytes)
                .add("PUT", "/v1/items/{sku}", Routes.Access.CATALOG, request -> {
                    executedSkus.add(request.getPathParameter("sku"));
                    if (executedSkus.getLast().equals("missing")) {
                        throw new Problem(404, "unknown_item", "no such item");
                    }
                    return CompletableFuture.completedFuture(HttpResponse.ofJson(200, Map.of()));
                });
    }

    private HttpResponse putItem(NodeId node, String sku) {
        return putItem(node, sku, Map.of(), "{}");
    }

    private HttpResponse putItem(NodeId node, String sku, Map<String, String> headers, String body) {
        return simulator.await(simulator
                .getHost(node)
                .sendRequest("PUT", "/v1/items/" + sku, headers, body.getBytes(StandardCharsets.UTF_8)));
    }

    /** Continues from the last cursor, and returns the last page. */
    private JsonNode readPages(NodeId node, int limit) {
        JsonNode page;
        do {
            page = Json.MAPPER.readTree(simulator
                    .await(simulator.getHost(node).sendGet("/v1/admin-actions?limit=" + limit + cursorQuery))
                    .body());
            entries.addAll(page.required("entries").values());
            cursorQuery = "&after=" + page.required("cursor").asString();
            hasGap |= page.required("has_gap").asBoolean();
        } while (!page.required("next").isNull());
        return page;
    }

    private List<String> listFinishedSkus() {
        return entries.stream()
                .filter(entry -> entry.has("status"))
                .map(entry -> entry.required("path").asString().substring("/v1/items/".length()))
                .toList();
    }

    private static void assertInvalidField(HttpResponse response, String field) {
        assertThat(Json.MAPPER.readTree(response.body()).required("field").asString())
                .isEqualTo(field);
    }
}
