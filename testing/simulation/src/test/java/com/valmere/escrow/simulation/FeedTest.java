package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.FeedPosition;
import com.valmere.escrow.protocol.Checksums;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A consumer of the feed gets every operation and every hub entry once, whichever hub it asks. */
class FeedTest extends ChainFixture {
    /** Three products and one account. */
    private static final int IMPORT_COUNT = 4;

    private final List<JsonNode> entries = new ArrayList<>();
    private String cursor = "0";

    @Test
    void consumerResumesAtAnotherHubAfterAFailure() {
        int roundCount = 12;
        for (int round = 0; round < roundCount; round++) {
            IntStream.rangeClosed(1, 3).forEach(store -> sellItems(store, 1));
            adjustItem("key-" + round);
            simulator.runFor(1_000);
            if (round == 4) {
                listHubNodes(1).forEach(node -> simulator.getHost(node).crash());
                simulator.runFor(SETTLE_TIME_MS);
            } else if (round == 8) {
                listHubNodes(1).forEach(node -> simulator.getHost(node).wipeDisk());
                listHubNodes(1).forEach(cluster::startNode);
            }
            // The new hub 1 is asked at once, while its archive is behind the cursor.
            readPage(round < 4 || round >= 8 ? 1 : 2 + round % 2, "limit=3");
        }
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readToEnd(3, "limit=2").get("lagging_stores")).isEmpty();

        assertThat(entries)
                .map(entry -> entry.get("id"))
                .doesNotHaveDuplicates()
                .hasSize(IMPORT_COUNT + 4 * roundCount);
        for (int store = 1; store <= 3; store++) {
            assertThat(listOperations(store))
                    .hasSize(roundCount)
                    .containsExactlyElementsOf(callHub("GET", "/v1/stores/" + store + "/operations", null)
                            .get("operations"));
        }
        assertThat(readPage(2, "").get("entries")).isEmpty();
    }

    @Test
    void lastPageNamesTheStoresWhoseMergedOperationsAreNotArchivedYet() {
        SimulatedNetwork.Cut filter = simulator
                .getNetwork()
                .addFilter((sender, _, channel, _) -> !isStore(sender, 2) || channel != Channel.ARCHIVE);
        sellItems(1, 1);
        sellItems(2, 1);
        simulator.runFor(3_000);

        assertThat(readToEnd(1, "").get("lagging_stores")).map(JsonNode::asInt).containsExactly(2);
        filter.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readToEnd(2, "").get("lagging_stores")).isEmpty();
        assertThat(listOperations(2)).hasSize(1);
    }

    @Test
    void sourcesPartitionTheFeed() {
        IntStream.rangeClosed(1, 3).forEach(store -> sellItems(store, 1));
        simulator.runFor(3_000);

        for (String sources : List.of("hub", "1", "2-9")) {
            cursor = "0";
            readToEnd(1, "limit=1&sources=" + sources);
        }

        assertThat(entries)
                .map(entry -> entry.get("id"))
                .doesNotHaveDuplicates()
                .hasSize(IMPORT_COUNT + 3);
        for (String query : List.of(
                "after=" + cursor + "&sources=hub",
                "after=" + cursor.substring(0, cursor.length() - 1),
                "sources=3-2")) {
            assertThat(client.awaitAnswer(Request.ofGet(HUB_NODES, "/v1/feed?" + query))
                            .status())
                    .as(query)
                    .isEqualTo(400);
        }
    }

    @Test
    void cursorLengthDoesNotDependOnStoreNumbers() throws IOException {
        int store = 60_001;
        callHub("PUT", "/v1/stores/" + store, Map.of());
        cluster.startNewNodes(ApiClient.getStoreNodes(store));
        simulator.runFor(SETTLE_TIME_MS);

        for (int hub = 1; hub <= 3; hub++) {
            sellItems(2, 1);
            sellItems(store, 1);
            simulator.runFor(SETTLE_TIME_MS);
            readToEnd(hub, "limit=1");

            assertThat(cursor.length()).isLessThan(100);
            assertThat(listOperations(2)).hasSize(hub);
            assertThat(listOperations(store)).hasSize(hub);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hubWhoseArchiveIsBehindServesAnotherHubsOperations(boolean isDiskLost) {
        List<NodeId> nodes = listHubNodes(1);
        nodes.forEach(node -> simulator.getHost(node).crash());
        if (isDiskLost) {
            nodes.forEach(node -> simulator.getHost(node).wipeDisk());
        }
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);
        if (!isDiskLost) {
            readToEnd(2, "");
        }
        simulator
                .getNetwork()
                .addFilter((sender, _, channel, _) -> channel != Channel.ARCHIVE || !nodes.contains(sender));
        nodes.forEach(cluster::startNode);
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readToEnd(1, "").get("lagging_stores")).isEmpty();
        assertThat(listOperations(1)).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/feed?sources=1-9", "/v1/export"})
    void cursorOfAnotherChainIsRefused(String path) throws IOException {
        String encoded = callHub("GET", path, null).get("cursor").asString().split("\\.", -1)[1];
        FeedPosition state = FeedPosition.parseFrom(Base64.getUrlDecoder().decode(encoded));
        // Without a fingerprint, this gives 0 again, which every chain accepts.
        FeedPosition foreign = state.toBuilder()
                .setChainFingerprint(-state.getChainFingerprint())
                .build();
        String text = "1." + Base64.getUrlEncoder().withoutPadding().encodeToString(foreign.toByteArray()) + "."
                + Integer.toHexString(Checksums.computeChecksum(foreign.toByteString()));

        assertThat(client.awaitAnswer(Request.ofGet(HUB_NODES, "/v1/feed?after=" + text))
                        .status())
                .isEqualTo(400);
    }

    private List<JsonNode> listOperations(int store) {
        return entries.stream()
                .filter(entry -> entry.get("type").asString().equals("operation"))
                .map(entry -> entry.get("data"))
                .filter(operation -> operation.get("store").asInt() == store)
                .toList();
    }

    private JsonNode readToEnd(int hub, String query) {
        JsonNode page = readPage(hub, query);
        return page.get("next").isNull() ? page : readToEnd(hub, query);
    }

    private JsonNode readPage(int hub, String query) {
        JsonNode page =
                client.await(Request.ofWrite(listHubNodes(hub), "POST", "/v1/feed?" + query, Map.of("after", cursor)));
        page.get("entries").forEach(entries::add);
        cursor = page.get("cursor").asString();
        return page;
    }

    private static List<NodeId> listHubNodes(int hub) {
        return List.of(NodeId.ofHub(hub, 1), NodeId.ofHub(hub, 2));
    }
}
