package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        LinkConditions slowLink =
                LinkConditions.LOCAL.withRoundTripMs(roundTripMs).withBytesPerSecond(rateKbit * 125L);
        simulator
                .getNetwork()
                .setConditions((sender, recipient) -> isStore(sender, 1) != isStore(recipient, 1)
                        ? slowLink
                        : SimulatedCluster.getDefaultConditions(sender, recipient));
        simulator.runFor(5_000);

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
    void aLostBulkReplyIsRepeatedInTheSameEpoch() {
        SimulatedNetwork.Cut loss =
                simulator.getNetwork().addFilter((_, _, channel, _) -> channel != Channel.SESSION_BULK);
        importBatch(0);
        simulator.runFor(1_000);
        loss.heal();

        simulator.runFor(6_000);

        assertCatalogArrivedInOneEpoch(1);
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
        int itemCount = IntStream.rangeClosed(1, SHARD_COUNT)
                .map(shard -> client.await(ApiClient.Request.ofGet(
                                ApiClient.getStoreNodes(1), "/v1/catalog?after=1000000&shard=" + shard))
                        .required("item_count")
                        .asInt())
                .sum();
        assertThat(itemCount).isEqualTo(batchCount * BATCH_SIZE + createLines(1).size());
    }

    private static List<Reply> parseReplies(ByteString payload) {
        try {
            return HubMessage.parseFrom(payload).getRepliesList();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException(e);
        }
    }
}
