package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.store.StoreFixture.Answer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delivery in a cut may name an item that was created during that cut. */
class PendingDeliveryTest {
    private static final Map<String, Object> DELIVERY =
            Map.of("lines", List.of(StoreFixture.createLine("milk", 3), StoreFixture.createLine("04006381333931", 24)));

    private static final long DELAY_MS = 15_000;

    private final StoreFixture store = new StoreFixture();
    private final long milk = store.addItem("milk", 0);

    @Test
    void aPendingLineIsBookedOnceWhenTheStoreLearnsTheItem() {
        store.partitionStore();
        Map<String, Object> request = store.createBody(DELIVERY);
        Answer receipt = store.post("/v1/deliveries", request);
        assertThat(listPendingSkus(receipt)).containsExactly("04006381333931");
        assertThat(store.getSlice("milk")).isEqualTo(3);
        store.reconnectStore();

        long pen = store.addItem("4006381333931", 0);
        store.addItem("tea", 0);

        assertThat(store.post("/v1/deliveries", request).body()).isEqualTo(receipt.body());
        assertThat(store.getMergedTotals(pen).credited).isEqualTo(24);
        assertThat(store.getMergedTotals(pen).stockChange).isEqualTo(24);
        assertThat(store.getMergedTotals(milk).credited).isEqualTo(3);
        assertThat(listPendingSkus(store.get("/v1/pending-deliveries"))).isEmpty();
    }

    @Test
    void aSkuThatNoItemHasIsListedUntilItIsDiscarded() {
        store.partitionStore();
        store.postOperation("/v1/deliveries", StoreFixture.createBasket("mlik", 5));
        store.reconnectStore();

        assertThat(listPendingSkus(store.get("/v1/pending-deliveries"))).containsExactly("mlik");
        assertThat(listPendingSkus(store.delete("/v1/pending-deliveries/mlik"))).isEmpty();
        assertThat(store.getMergedTotals(store.addItem("mlik", 0)).credited).isZero();
    }

    @Test
    void aDiscardCoversEverySpellingOfTheBarcode() {
        store.partitionStore();
        for (String sku : List.of("042100005264", "00042100005264", "04252614", "mlik")) {
            store.postOperation("/v1/deliveries", StoreFixture.createBasket(sku, 5));
        }
        store.reconnectStore();

        assertThat(listPendingSkus(store.delete("/v1/pending-deliveries/0042100005264")))
                .containsExactly("mlik");
    }

    @Test
    void aDiscardThatAPausedNodeReadsAfterTheClientDisconnectedDropsNoLaterLine() {
        store.partitionStore();
        store.postOperation("/v1/deliveries", StoreFixture.createBasket("tea", 240));
        NodeId leader = store.getLeader();
        NodeId follower = store.getFollowers().getFirst();
        store.getHost(follower).pause();
        CompletableFuture<HttpResponse> abandoned = sendDiscard(follower);
        store.simulator.runFor(100);
        abandoned.cancel(false);

        replacePendingLine(leader);
        store.getHost(follower).resume();

        assertLineStaysPending();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aDiscardThatIsDelayedBetweenNodesDropsNoLaterLine(int responseCountBeforeDelay) {
        store.partitionStore();
        store.postOperation("/v1/deliveries", StoreFixture.createBasket("tea", 240));
        NodeId leader = store.getLeader();
        NodeId follower = store.getFollowers().getFirst();
        int[] responseCount = {0};
        store.simulator.getNetwork().addFilter((sender, recipient, channel, _) -> {
            responseCount[0] +=
                    channel == Channel.FORWARD && sender.equals(leader) && recipient.equals(follower) ? 1 : 0;
            return true;
        });
        store.simulator
                .getNetwork()
                .setConditions((sender, recipient) -> responseCount[0] >= responseCountBeforeDelay
                                && sender.equals(follower)
                                && recipient.equals(leader)
                        ? LinkConditions.LOCAL.withRoundTripMs(2 * DELAY_MS)
                        : LinkConditions.LOCAL);
        store.await(sendDiscard(follower));

        replacePendingLine(leader);
        store.simulator.getNetwork().setConditions(LinkConditions.LOCAL);

        assertLineStaysPending();
    }

    private CompletableFuture<HttpResponse> sendDiscard(NodeId node) {
        return sendDiscard(node, Map.of());
    }

    private CompletableFuture<HttpResponse> sendDiscard(NodeId node, Map<String, String> headers) {
        return store.getHost(node).sendRequest("DELETE", "/v1/pending-deliveries/tea", headers, new byte[0]);
    }

    private Map<String, String> readPrecondition() {
        return Map.of("If-Match", store.get("/v1/pending-deliveries").headers().get("ETag"));
    }

    private void replacePendingLine(NodeId node) {
        assertThat(listPendingSkus(store.await(sendDiscard(node)))).isEmpty();
        Map<String, Object> delivery = store.createBody(StoreFixture.createBasket("tea", 24));
        assertThat(store.await(store.sendPost(node, "/v1/deliveries", delivery)).status())
                .isEqualTo(201);
    }

    private void assertLineStaysPending() {
        store.simulator.runFor(2 * DELAY_MS);
        assertThat(listPendingSkus(store.get("/v1/pending-deliveries"))).containsExactly("tea");
    }

    @Test
    void aDiscardThatAProxyDeliversLateDropsNoLaterLine() {
        store.partitionStore();
        store.postOperation("/v1/deliveries", StoreFixture.createBasket("tea", 240));
        NodeId leader = store.getLeader();
        NodeId follower = store.getFollowers().getFirst();
        Map<String, String> precondition = readPrecondition();
        store.getHost(follower).pause();
        // A proxy keeps its upstream connection open after the client's timeout, so the request is not cancelled.
        CompletableFuture<HttpResponse> delayed = sendDiscard(follower, precondition);
        store.simulator.runFor(100);

        replacePendingLine(leader);
        store.getHost(follower).resume();
        assertThat(store.await(delayed).getSummary()).isEqualTo("version_mismatch");

        assertLineStaysPending();
    }

    @Test
    void aDiscardWithTheCurrentTagDropsTheLine() {
        store.partitionStore();
        store.postOperation("/v1/deliveries", StoreFixture.createBasket("tea", 240));

        Answer answer = store.await(sendDiscard(store.getFollowers().getFirst(), readPrecondition()));

        assertThat(listPendingSkus(answer)).isEmpty();
    }

    @Test
    void aConnectedStoreRefusesAnUnknownSku() {
        assertThat(store.postOperation("/v1/deliveries", DELIVERY).getSummary()).isEqualTo("unknown_item");

        assertThat(store.getMergedTotals(milk).credited).isZero();
        assertThat(listPendingSkus(store.get("/v1/pending-deliveries"))).isEmpty();
    }

    @Test
    void theNumberOfPendingLinesIsLimited() {
        store.partitionStore();
        Map<String, Object> largest = Map.of("lines", Collections.nCopies(1_000, StoreFixture.createLine("tea", 1)));
        for (int i = 0; i < 10; i++) {
            assertThat(store.postOperation("/v1/deliveries", largest).status()).isEqualTo(201);
        }

        assertThat(store.postOperation("/v1/deliveries", DELIVERY).getSummary()).isEqualTo("unknown_item");
    }

    private static List<String> listPendingSkus(Answer answer) {
        return answer.body().required("pending_lines").findValuesAsString("sku");
    }
}
