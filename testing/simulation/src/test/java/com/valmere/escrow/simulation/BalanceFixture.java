package com.valmere.escrow.simulation;

import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Requests on accounts and gift cards. {@link #ACCOUNT} has 1,000 points, and its home store is 1. */
abstract class BalanceFixture extends SalvageFixture {
    static final String ACCEPTED = "accepted";
    static final String NEW_ACCOUNT = "815";

    /** Returns {@link #ACCEPTED}, or the problem's code. */
    String submitWrite(int store, String path, Map<String, ?> fields) {
        ApiClient.Answer answer = client.awaitAnswer(createWrite(store, path, fields));
        return answer.status() == 201
                ? ACCEPTED
                : answer.body().required("code").asString();
    }

    /** Like {@link #submitWrite}, but does not repeat the request after a 503. */
    String submitOnce(int store, String path, Map<String, ?> fields) {
        Request request = createWrite(store, path, fields);
        String body = Json.MAPPER.writeValueAsString(request.body());
        HttpResponse response =
                simulator.await(simulator.getHost(request.nodes().getFirst()).sendPost(path, body));

        return response.status() == 201
                ? ACCEPTED
                : Json.MAPPER.readTree(response.body()).required("code").asString();
    }

    String adjustPoints(int store, String account, long points, String reason) {
        return submitWrite(
                store, "/v1/point-adjustments", Map.of("account", account, "points", points, "reason", reason));
    }

    String transferPoints(int store, String toAccount, long points) {
        return submitWrite(
                store,
                "/v1/point-adjustments",
                Map.of("account", ACCOUNT, "points", points, "reason", "transfer", "to_account", toAccount));
    }

    String redeemPoints(int store, String account, long points) {
        return submitWrite(store, "/v1/sales", Map.of("lines", List.of(), "account", account, "redeem_points", points));
    }

    String spendCard(int store, String code, long amount) {
        return submitWrite(
                store, "/v1/sales", Map.of("lines", List.of(), "gift_card", Map.of("code", code, "amount", amount)));
    }

    void signUpAccount() {
        postOperation(2, "/v1/accounts", Map.of("account", NEW_ACCOUNT));
    }

    JsonNode readAccount(String account) {
        simulator.runFor(1_000);
        return callHub("GET", "/v1/accounts/" + account, null);
    }

    JsonNode lookUpCard(int store, String code) {
        return client.await(
                Request.ofWrite(ApiClient.getStoreNodes(store), "POST", "/v1/gift-cards/lookup", Map.of("code", code)));
    }

    SimulatedNetwork.Cut cutOffStore(int store) {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, store));
        simulator.runFor(SETTLE_TIME_MS);
        return cut;
    }

    void healCut(SimulatedNetwork.Cut cut) {
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
    }
}
