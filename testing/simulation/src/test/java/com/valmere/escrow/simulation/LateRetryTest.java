package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A former leader returns with an unanswered request in its Raft log, and retries it after later writes. */
class LateRetryTest extends BalanceFixture {
    private static final long UNMARKED_STALL_MS = 100;
    private static final long MARKED_STALL_MS = 300;

    @Test
    void anUnblockDoesNotLiftALaterBlock() {
        postOperation(1, "/v1/item-blocks", createBlock("apple", true));
        SimulatedHost leader = appendWithoutCommit("/v1/item-blocks", createBlock("apple", false), UNMARKED_STALL_MS);
        postOperation(1, "/v1/item-blocks", createBlock("apple", true));

        restartNode(leader);

        assertThat(submitWrite(1, "/v1/sales", createMovement("apple", 1))).isEqualTo("item_blocked");
        assertThat(listFindings()).singleElement().asString().contains("may have been acknowledged");
    }

    @Test
    void aRetriedUnblockDoesNotPreventTheRetryOfTheNextBlock() {
        postOperation(1, "/v1/item-blocks", createBlock("apple", true));
        SimulatedHost leader = findStoreLeader();
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(leader.getId()::equals);
        for (boolean isBlocked : List.of(false, true)) {
            Request request = createWrite(1, "/v1/item-blocks", createBlock("apple", isBlocked));
            leader.sendPost(request.target(), Json.MAPPER.writeValueAsString(request.body()));
            simulator.runFor(MARKED_STALL_MS / 2);
        }
        stopLeader(leader, cut);

        restartNode(leader);

        assertThat(listArchivedSequences()).containsExactly(1L, 2L, 3L);
        assertThat(submitWrite(1, "/v1/sales", createMovement("apple", 1))).isEqualTo("item_blocked");
    }

    @Test
    void anUnblockIsAppliedAfterLaterWritesOfOtherValues() {
        postOperation(1, "/v1/item-blocks", createBlock("apple", true));
        SimulatedHost leader = appendWithoutCommit("/v1/item-blocks", createBlock("apple", false), UNMARKED_STALL_MS);
        postOperation(1, "/v1/item-blocks", createBlock("bread", true));
        postOperation(1, "/v1/counts", createMovement("apple", 30));

        restartNode(leader);

        assertThat(submitWrite(1, "/v1/sales", createMovement("apple", 1))).isEqualTo(ACCEPTED);
        assertThat(listFindings()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/deliveries", "/v1/sales"})
    void aMovementDoesNotChangeALaterCount(String path) {
        postOperation(1, "/v1/deliveries", createMovement("apple", 50));
        SimulatedHost leader = appendWithoutCommit(path, createMovement("apple", 7), MARKED_STALL_MS);
        postOperation(1, "/v1/counts", createMovement("apple", 30));

        restartNode(leader);

        assertThat(readAppleStock()).isEqualTo(30);
        assertThat(listFindings()).isEmpty();
    }

    @Test
    void aVoidDoesNotChangeALaterCount() {
        postOperation(1, "/v1/deliveries", createMovement("apple", 50));
        postOperation(1, "/v1/sales", createMovement("apple", 7));
        Map<String, ?> original = Map.of("till", "t", "sequence", lastSequence);
        SimulatedHost leader = appendWithoutCommit("/v1/voids", Map.of("original", original), UNMARKED_STALL_MS);
        postOperation(1, "/v1/counts", createMovement("apple", 50));

        restartNode(leader);

        assertThat(readAppleStock()).isEqualTo(50);
    }

    @Test
    void aDeliveryDoesNotChangeALaterStockImport() {
        SimulatedHost leader = appendWithoutCommit("/v1/deliveries", createMovement("apple", 7), MARKED_STALL_MS);
        callHub("POST", "/v1/imports/stock", Map.of("rows", List.of(Map.of("store", 1, "sku", "apple", "stock", 30))));
        simulator.runFor(UPLOAD_TIME_MS);

        restartNode(leader);

        assertThat(readAppleStock()).isEqualTo(30);
    }

    @Test
    void aVoidKeepsTheScopeOfItsToken() {
        postOperation(1, "/v1/deliveries", createMovement("apple", 50));
        Map<String, ?> fields = Map.of("original", Map.of("till", "t", "sequence", lastSequence));
        SimulatedHost leader = appendWithoutCommit("/v1/voids", fields, Map.of("Scope", "till"), MARKED_STALL_MS);

        restartNode(leader);

        assertThat(readAppleStock()).isEqualTo(50);
    }

    @Test
    void aDeliveryIsAppliedAfterAnEarlierCount() {
        postOperation(1, "/v1/counts", createMovement("apple", 30));
        SimulatedHost leader = appendWithoutCommit("/v1/deliveries", createMovement("apple", 7), UNMARKED_STALL_MS);

        restartNode(leader);

        assertThat(readAppleStock()).isEqualTo(37);
    }

    /** The count is recorded after the node has compared the logs, while its retry cannot reach the leader. */
    @Test
    void aDeliveryDoesNotChangeACountThatOvertakesItsRetry() {
        SimulatedHost leader = appendWithoutCommit("/v1/deliveries", createMovement("apple", 7), UNMARKED_STALL_MS);
        boolean[] isRetrySent = {false};
        SimulatedNetwork.Cut filter = simulator.getNetwork().addFilter((sender, _, channel, message) -> {
            boolean isRetry = sender.equals(leader.getId())
                    && channel == Channel.FORWARD
                    && message.toString(StandardCharsets.ISO_8859_1).contains("/v1/deliveries");
            isRetrySent[0] |= isRetry;
            return !isRetry;
        });
        cluster.startNode(leader.getId());
        simulator.runUntil(() -> isRetrySent[0]);
        postOperation(1, "/v1/counts", createMovement("apple", 30));

        filter.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readAppleStock()).isEqualTo(30);
    }

    @Test
    void aGoodwillWaitsForTheBlockStatusOfItsAccount() {
        postOperation(3, "/v1/accounts", Map.of("account", NEW_ACCOUNT));
        Map<String, ?> goodwill = Map.of("account", NEW_ACCOUNT, "points", 5, "reason", "goodwill");
        SimulatedHost leader = appendWithoutCommit("/v1/point-adjustments", goodwill, MARKED_STALL_MS);
        postOperation(2, "/v1/account-blocks", Map.of("account", NEW_ACCOUNT));
        SimulatedNetwork.Cut filter =
                simulator.getNetwork().addFilter((_, _, channel, _) -> channel != Channel.BALANCE);

        restartNode(leader);
        filter.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readAccount(NEW_ACCOUNT).required("balance").asLong()).isZero();
    }

    @Test
    void aBlockFromACutDoesNotBlockALaterSignup() {
        SimulatedNetwork.Cut cut = cutOffStore(1);
        SimulatedHost leader =
                appendWithoutCommit("/v1/account-blocks", Map.of("account", NEW_ACCOUNT), MARKED_STALL_MS);
        healCut(cut);
        signUpAccount();

        restartNode(leader);

        assertThat(adjustPoints(2, NEW_ACCOUNT, 5, "goodwill")).isEqualTo(ACCEPTED);
        assertThat(listFindings()).singleElement().asString().contains("may have been acknowledged");
    }

    @Test
    void aBlockByGiftCardKeyIsApplied() {
        String code = issueCard(2, 500);
        simulator.runFor(UPLOAD_TIME_MS);
        String key = callHub("GET", "/v1/stores/2/operations", null)
                .findValuesAsString("gift_card_key")
                .getFirst();
        SimulatedHost leader =
                appendWithoutCommit("/v1/gift-card-blocks", Map.of("gift_card_key", key), MARKED_STALL_MS);

        restartNode(leader);

        assertThat(spendCard(2, code, 1)).isEqualTo("gift_card_blocked");
    }

    /** Returns the stopped leader, which alone has logged the request, {@code stallTimeMs} before its power loss. */
    private SimulatedHost appendWithoutCommit(String path, Map<String, ?> fields, long stallTimeMs) {
        return appendWithoutCommit(path, fields, Map.of(), stallTimeMs);
    }

    private SimulatedHost appendWithoutCommit(
            String path, Map<String, ?> fields, Map<String, String> headers, long stallTimeMs) {
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedHost leader = findStoreLeader();
        SimulatedNetwork.Cut cut = simulator
                .getNetwork()
                .addFilter((sender, recipient, _, _) -> sender.role() != recipient.role()
                        || !List.of(sender, recipient).contains(leader.getId()));
        leader.sendRequest(
                "POST",
                path,
                headers,
                Json.MAPPER.writeValueAsBytes(createWrite(1, path, fields).body()));
        simulator.runFor(stallTimeMs);
        stopLeader(leader, cut);
        return leader;
    }

    private void stopLeader(SimulatedHost leader, SimulatedNetwork.Cut cut) {
        leader.losePower();
        simulator.getNetwork().resetConnections(leader.getId());
        cut.heal();
        simulator.runFor(UPLOAD_TIME_MS);
    }

    private void restartNode(SimulatedHost host) {
        cluster.startNode(host.getId());
        simulator.runUntil(() -> !listPreservedFiles(host.getId()).isEmpty());
        simulator.runFor(SETTLE_TIME_MS);
    }

    private long readAppleStock() {
        return client.await(Request.ofGet(STORE_NODES, "/v1/items/apple"))
                .required("stock")
                .asLong();
    }

    private static Map<String, ?> createBlock(String sku, boolean isBlocked) {
        return Map.of("skus", List.of(sku), "blocked", isBlocked);
    }

    private static Map<String, ?> createMovement(String sku, long quantity) {
        return Map.of("lines", List.of(Map.of("sku", sku, "quantity", quantity)));
    }
}
