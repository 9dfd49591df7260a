package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.wire.ReplyBatch;
import com.valmere.escrow.hub.wire.RoutedReply;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** A catalog import reaches store 1 over a slow link. */
class SlowLinkTest extends ChainFixture {
    private static final int BATCH_COUNT = 60;
    private static final int BATCH_SIZE = 1_000;

    private final List<Reply> replies = new ArrayList<>();

    @BeforeEach
    void recordReplies() {
        simulator.getNetwork().addFilter((_, recipient, channel, payload) -> {
            if (isStore(recipient, 1) && (channel == Channel.SESSION || channel == Channel.SESSION_BULK)) {
                replies.addAll(parseReplies(payload));
            }
            return true;
        });
    }

    @ParameterizedTest
    @CsvSource({"3000, 20", "256, 20", "3000, 1400"})
    void theStoreKeepsItsEpochAndReceivesEachPageOnce(int rateKbit, int roundTripMs) {
        slowDownLink(rateKbit, roundTripMs);

        IntStream.range(0, BATCH_COUNT).forEach(this::importBatch);
        simulator.runFor(60_000);

        assertCatalogArrivedInOneEpoch(BATCH_COUNT);
        assertThat(replies.stream()
                        .flatMap(reply -> reply.getDirectivesList().stream()
                                .filter(Directive::hasCatalogPage)
                                .map(directive -> reply.getShard() + "/" + directive.getNumber())))
                .doesNotHaveDuplicates();
    }

    @Test
    void newEpochsDoNotQueueAFullWindowEach() {
        slowDownLink(256, 40);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 1));
        simulator.runFor(6_000);
        RandomGenerator random = simulator.createRandom();
        for (int batchIndex = 0; batchIndex < 5; batchIndex++) {
            callHub("POST", "/v1/imports/products", Map.of("rows", createBarcodeRows(random)));
        }
        for (int flap = 0; flap < 8; flap++) {
            cut.heal();
            simulator.runFor(1_500);
            cut = simulator.getNetwork().isolate(node -> isStore(node, 1));
            simulator.runFor(4_000);
        }
        cut.heal();

        simulator.runFor(60_000);

        assertThat(replies.stream().map(Reply::getEpoch).distinct()).hasSizeGreaterThan(4);
        assertThat(countItems()).isEqualTo(100_000 + createLines(1).size());
    }

    @Test
    void aLostBulkReplyIsRepeatedInTheSameEpoch() {
        SimulatedNetwork.Cut loss =
                simulator.getNetwork().addFilter((_, _, channel, _) -> channel != Channel.SESSION_BULK);
        importBatch(0);
        simulator.runFor(1_000);
        loss.heal();

        simulator.runFor(6_000);

        assertCatalogArrivedInOneEpoch(1);
    }

    @Test
    void aSegmentThatTheGatewayMissedIsRepeatedInTheSameEpoch() {
        Set<NodeId> failedGateways = new HashSet<>();
        simulator
                .getNetwork()
                .addFilter((_, recipient, channel, payload) ->
                        channel != Channel.SHARD_REPLY || !hasSegments(payload) || !failedGateways.add(recipient));
        importBatch(0);
        simulator.runFor(7_000);

        assertThat(failedGateways).isNotEmpty();
        assertCatalogArrivedInOneEpoch(1);
    }

    @Test
    void aBlockOvertakesTheCatalog() {
        slowDownLink(256, 20);
        RandomGenerator random = simulator.createRandom();
        List<?> rows = random.longs(20_000)
                .mapToObj(seed ->
                        Map.of("sku", new UUID(seed, seed * seed).toString(), "name", "", "unit", "each", "stock", 0))
                .toList();
        callHub("POST", "/v1/imports/products", Map.of("rows", rows));

        callHub("PUT", "/v1/items/apple", Map.of("blocked", true));

        assertThat(client.await(ApiClient.Request.ofGet(ApiClient.getStoreNodes(1), "/v1/blocked-items"))
                        .required("skus"))
                .hasSize(1);
        assertThat(countItems()).isLessThan(rows.size());
    }

    @Test
    void borrowsSucceedThroughoutALargeImport() {
        slowDownLink(3_000, 20);
        RandomGenerator random = simulator.createRandom();
        for (int batchIndex = 0; batchIndex < 8; batchIndex++) {
            List<?> rows = createBarcodeRows(random);
            simulator
                    .getHost(HUB_NODES.getFirst())
                    .sendRequest(
                            "POST",
                            "/v1/imports/products",
                            Map.of(),
                            Json.MAPPER.writeValueAsBytes(Map.of("rows", rows)));
        }
        simulator.runFor(1_000);

        JsonNode receipt = sellItems(1, 4_000);

        assertThat(receipt.required("mode").asString()).isEqualTo("connected");
        assertThat(countItems()).isBetween(10_000, 150_000);
    }

    private static List<?> createBarcodeRows(RandomGenerator random) {
        return random.longs(20_000, 1_000_000_000_000L, 10_000_000_000_000L)
                .mapToObj(number ->
                        Map.of("sku", Long.toString(number), "name", "", "unit", "each", "stock", 0, "verbatim", true))
                .toList();
    }

    private void slowDownLink(int rateKbit, int roundTripMs) {
        LinkConditions slowLink =
                LinkConditions.LOCAL.withRoundTripMs(roundTripMs).withBytesPerSecond(rateKbit * 125L);
        simulator
                .getNetwork()
                .setConditions((sender, recipient) -> isStore(sender, 1) != isStore(recipient, 1)
                        ? slowLink
                        : SimulatedCluster.getDefaultConditions(sender, recipient));
        simulator.runFor(5_000);
    }

    private void importBatch(int batchIndex) {
        List<?> rows = IntStream.range(batchIndex * BATCH_SIZE, (batchIndex + 1) * BATCH_SIZE)
                .mapToObj(index ->
                        Map.of("sku", "product-number-" + index, "name", "Product", "unit", "each", "stock", 900))
                .toList();
        callHub("POST", "/v1/imports/products", Map.of("rows", rows));
    }

    private void assertCatalogArrivedInOneEpoch(int batchCount) {
        assertThat(replies.stream().map(Reply::getEpoch).distinct()).hasSize(1);
        assertThat(countItems())
                .isEqualTo(batchCount * BATCH_SIZE + createLines(1).size());
    }

    private int countItems() {
        return IntStream.rangeClosed(1, SHARD_COUNT)
                .map(shard -> client.await(ApiClient.Request.ofGet(
                                ApiClient.getStoreNodes(1), "/v1/catalog?after=1000000&shard=" + shard))
                        .required("item_count")
                        .asInt())
                .sum();
    }

    private static boolean hasSegments(ByteString payload) {
        return assertDoesNotThrow(() -> ReplyBatch.parseFrom(payload)).getRepliesList().stream()
                .anyMatch(RoutedReply::getHasSegments);
    }

    private static List<Reply> parseReplies(ByteString payload) {
        try {
            return HubMessage.parseFrom(payload).getRepliesList();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
        }
    }
}
