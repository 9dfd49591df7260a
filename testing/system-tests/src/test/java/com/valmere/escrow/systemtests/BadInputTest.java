package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** A bad request gets a problem document that names its field, and changes nothing. */
@ExtendWith(ChainExtension.class)
class BadInputTest {
    /** Each line has a path, the field that the problem must name, and a body. */
    private static final String BAD_STORE_REQUESTS = """
            /v1/sales | till | {"sequence":1,"lines":[LINE]}
            /v1/sales | sequence | {"till":TILL,"sequence":-1,"lines":[LINE]}
            /v1/sales | sequence | {"till":TILL,"sequence":"1","lines":[LINE]}
            /v1/sales | lines | {IDENTITY}
            /v1/sales | lines | {IDENTITY,"lines":[]}
            /v1/sales | lines[1].quantity | {IDENTITY,"lines":[LINE,{"sku":SKU,"quantity":0}]}
            /v1/sales | lines[0].quantity | {IDENTITY,"lines":[{"sku":SKU,"quantity":-1}]}
            /v1/sales | lines[0].quantity | {IDENTITY,"lines":[{"sku":SKU,"quantity":1.5}]}
            /v1/sales | lines[0].quantity | {IDENTITY,"lines":[{"sku":SKU,"quantity":9223372036854775808}]}
            /v1/sales | lines[0].sku | {IDENTITY,"lines":[{"quantity":1}]}
            /v1/sales | account | {IDENTITY,"lines":[LINE],"account":"12x"}
            /v1/sales | account | {IDENTITY,"lines":[LINE],"redeem_points":5}
            /v1/voids | original | {IDENTITY}
            /v1/deliveries | reason | {IDENTITY,"lines":[LINE],"reason":"gift"}
            /v1/gift-cards | amount | {IDENTITY,"amount":0}
            /v1/supplier-charges | supplier | {IDENTITY,"amount":5}
            """;

    @Test
    void aStoreRejectsInvalidFields(TestChain chain) {
        String sku = chain.createItem(900);
        Till till = chain.createTill(1);
        long slice = till.getSlice(sku);
        for (String line : BAD_STORE_REQUESTS.lines().toList()) {
            String[] parts = line.split(" \\| ", -1);
            String body = parts[2].replace("IDENTITY", "\"till\":TILL,\"sequence\":1")
                    .replace("LINE", "{\"sku\":SKU,\"quantity\":1}")
                    .replace("TILL", '"' + till.getName() + '"')
                    .replace("SKU", '"' + sku + '"');
            assertProblem(postText(till.getApi(), parts[0], body), 400, parts[1]);
        }
        for (String malformedBody : List.of("", "{", "[]", "null", "{} {}", "[".repeat(5_000))) {
            assertProblem(postText(till.getApi(), "/v1/sales", malformedBody), 400, "");
        }
        ApiResponse longBasket = till.getApi()
                .sendRequest(
                        "POST",
                        "/v1/sales",
                        Map.of(
                                "till",
                                till.getName(),
                                "sequence",
                                1,
                                "lines",
                                Collections.nCopies(1_001, Till.createLine(sku, 1))));
        assertThat(longBasket.status()).isIn(400, 413);
        assertProblem(longBasket, longBasket.status(), "1000");

        assertThat(till.getSlice(sku)).isEqualTo(slice);
        assertThat(till.postSale(sku, 1).status())
                .as("sequence 1 is still unused")
                .isEqualTo(201);
    }

    @Test
    void aHubRejectsInvalidFields(TestChain chain) {
        String sku = chain.createItem(900);
        ApiClient hubs = chain.getHubs().api();
        String item = "/v1/items/" + sku;
        Map<String, String> key = Map.of("Idempotency-Key", sku);
        assertProblem(hubs.sendRequest("PUT", item, Map.of("oversell_limit", -5)), 400, "oversell_limit");
        assertProblem(hubs.sendRequest("PUT", item, Map.of("blocked", "yes")), 400, "blocked");
        assertProblem(
                hubs.sendRequest("POST", item + "/adjustments", Map.of("quantity", 1, "reason", "count")),
                400,
                "Idempotency-Key");
        assertProblem(hubs.sendRequest("POST", item + "/adjustments", Map.of("reason", "count"), key), 400, "quantity");
        assertProblem(
                hubs.sendRequest("POST", item + "/adjustments", Map.of("quantity", -901, "reason", "count"), key),
                409,
                "");
        assertProblem(hubs.sendRequest("GET", "/v1/compensations?limit=0", null), 400, "limit");
        assertProblem(hubs.sendRequest("GET", "/v1/stores/one/operations", null), 400, "store");
        assertProblem(chain.createTill(1).getApi().sendRequest("GET", item + "?store=2", null), 400, "store");
        assertProblem(hubs.sendRequest("GET", item + "?consistency=any", null), 400, "consistency");
        assertProblem(hubs.sendRequest("GET", item + "-absent", null), 404, "");
        assertThat(chain.getHubs().getItem(sku).onHand()).isEqualTo(900);
    }

    @Test
    void aTokenOpensOnlyItsOwnApi(TestChain chain) {
        String sku = chain.createItem(900);
        Till till = chain.createTill(1);
        Map<String, ?> sale = till.createBody(Map.of("lines", List.of(Till.createLine(sku, 1))));
        for (String token : List.of(
                "wrong", chain.getClient().getTillToken(2), chain.getClient().getAdminToken())) {
            assertDenied(
                    till.getApi().sendRequest("POST", "/v1/sales", sale, Map.of("Authorization", "Bearer " + token)));
        }
        for (String token : List.of("wrong", chain.getClient().getTillToken(1))) {
            assertDenied(chain.getHubs()
                    .api()
                    .sendRequest("GET", "/v1/items/" + sku, null, Map.of("Authorization", "Bearer " + token)));
        }
        assertProblem(till.getApi().sendRequest("GET", "/v1/operations/" + till.getName() + "/1", null), 404, "");
    }

    private static ApiResponse postText(ApiClient api, String path, String body) {
        return api.sendRequest("POST", path, body.getBytes(StandardCharsets.UTF_8));
    }

    private static void assertDenied(ApiResponse response) {
        assertThat(response.status()).as("%s", response).isIn(401, 403);
        assertProblem(response, response.status(), "");
    }

    private static void assertProblem(ApiResponse response, int expectedStatus, String expectedField) {
        assertThat(response.status()).as("%s", response).isEqualTo(expectedStatus);
        assertThat(response.headers().firstValue("Content-Type")).contains("application/problem+json");
        assertThat(response.getProblemCode()).isNotBlank();
        assertThat(response.parseJson().required("detail").asString()).contains(expectedField);
    }
}
