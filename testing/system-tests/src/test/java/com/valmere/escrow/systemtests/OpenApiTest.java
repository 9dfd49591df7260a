package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.systemtests.OpenApiChecker.Operation;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** The running servers implement every operation of the OpenAPI file that they serve, and of the repair protocol, as described. */
@ExtendWith(ChainExtension.class)
class OpenApiTest {
    private static final int STORE = 2;

    private OpenApiChecker checker;
    private ApiClient hubs;
    private ApiClient store;
    private Till till;
    private String document;
    private String sku;
    private String account;

    @BeforeEach
    void readDocument(TestChain chain) throws IOException {
        hubs = chain.getHubs().api();
        till = chain.createTill(STORE);
        store = till.getApi();
        sku = chain.createItem(3_000);
        account = chain.createAccount(500, STORE);
        document = hubs.sendRequest("GET", "/openapi.yaml", null).getText();
        assertThat(store.sendRequest("GET", "/openapi.yaml", null).getText()).isEqualTo(document);
        checker = new OpenApiChecker(
                addRepairProtocol(document),
                Map.of("sku", sku, "account", account, "store", "" + STORE, "till", till.getName(), "sequence", "1"));
    }

    @Test
    void everyOperationAnswersAsDocumented(TestChain chain) throws IOException {
        store = store.withToken(
                chain.addToken(STORE, "all-" + sku, "read,till,stock,points,gift_cards,lost_cards,repair,audit"));
        checkTillWrites();
        checkHubWrites();
        chain.waitUntilMerged(STORE);
        checker.checkExchange(hubs, "POST", "/v1/availability", Map.of("skus", List.of(sku, "no such item")), 200);

        for (Operation operation : checker.listOperations()) {
            if (operation.tags().contains("store") || operation.tags().contains("node")) {
                checkRemainingOperation(store, operation);
            }
            // A standby runs only during a move, which ShardMoveRunbookTest covers.
            if (!operation.tags().equals(Set.of("store")) && !operation.tags().contains("standby")) {
                checkRemainingOperation(hubs, operation);
            }
        }

        chain.partitionStore(STORE);
        checkWrite("/v1/gift-cards", Map.of("amount", 100), 409);
        checker.checkExchange(store, "GET", "/v1/accounts/{account}", null, 200);
        assertThat(checker.getUndeclaredFields()).isEmpty();
    }

    @Test
    void everyMergedSchemaHasThePropertiesOfItsBranches() {
        assertThat(checker.listMissingBranchProperties()).isEmpty();
    }

    @Test
    void negativeParkedPointsMatchTheSchema(TestChain chain) {
        String unknownAccount = TestChain.createUniqueNumber();
        checkWrite("/v1/returns", Map.of("lines", List.of(), "account", unknownAccount, "reverse_points", 7), 201);
        chain.waitUntilMerged(STORE);

        ApiResponse response = new OpenApiChecker(document, Map.of("sku", sku, "account", unknownAccount))
                .checkExchange(hubs, "GET", "/v1/accounts/{account}", null, 404);

        assertThat(response.parseJson().required("parked_points").asLong()).isEqualTo(-7);
    }

    /** Returns one document with the operations of both files. */
    private static String addRepairProtocol(String publicDocument) throws IOException {
        assertThat(publicDocument).doesNotContain("/internal/");
        String repairDocument;
        try (InputStream file = OpenApiTest.class.getResourceAsStream("/openapi-repair.yaml")) {
            repairDocument = new String(file.readAllBytes(), StandardCharsets.UTF_8);
        }
        YAMLMapper mapper = new YAMLMapper();
        JsonNode merged = mapper.readTree(publicDocument);
        JsonNode repair = mapper.readTree(repairDocument.replace("openapi.yaml#", "#"));
        for (String section : List.of("/paths", "/components/parameters", "/components/schemas")) {
            merged.withObject(section).setAll(repair.withObject(section));
        }
        return mapper.writeValueAsString(merged);
    }

    private void checkTillWrites() {
        Map<String, ?> lines = Map.of("lines", List.of(Map.of("sku", sku, "quantity", 2, "unit_price", 149)));
        Map<String, ?> original = Map.of("store", STORE, "till", till.getName(), "sequence", 2);
        checkWrite(
                "/v1/sales",
                Map.of(
                        "lines",
                        lines.get("lines"),
                        "account",
                        account,
                        "earn_points",
                        5,
                        "redeem_points",
                        9,
                        "reference",
                        "R-1"),
                201);
        checkWrite("/v1/sales", lines, 201);
        checkWrite("/v1/voids", Map.of("original", Map.of("till", till.getName(), "sequence", 1)), 201);
        checkWrite("/v1/returns", Map.of("lines", lines.get("lines"), "original", original, "restock", false), 201);
        checkWrite("/v1/deliveries", lines, 201);
        checkWrite("/v1/write-offs", lines, 201);
        checkWrite("/v1/item-blocks", Map.of("skus", List.of(sku), "blocked", true), 201);
        checkWrite("/v1/item-blocks", Map.of("skus", List.of(sku), "blocked", false), 201);
        checkOrders();
        checkWrite("/v1/accounts", Map.of("account", TestChain.createUniqueNumber()), 201);
        checkWrite("/v1/accounts", Map.of("account", account), 409);
        checkWrite("/v1/supplier-charges", Map.of("supplier", "dairy", "amount", 900), 202);
        checkWrite("/v1/sales", Map.of("lines", List.of(Till.createLine(sku, 5_000))), 409);
        checkWrite("/v1/sales", Map.of("lines", lines.get("lines"), "sequence", 1), 422);
        checkWrite("/v1/sales", Map.of("lines", List.of(), "account", account, "redeem_points", 1_000_000), 409);
        checkWrite("/v1/sales", Map.of("lines", List.of(Till.createLine("no such item", 1))), 409);
        String code = checkWrite("/v1/gift-cards", Map.of("amount", 2_500), 201)
                .parseJson()
                .required("code")
                .asString();
        checkWrite(
                "/v1/sales",
                Map.of("lines", lines.get("lines"), "gift_card", Map.of("code", code, "amount", 298)),
                201);
        checkBalanceWrites(code);
        checker.checkExchange(store, "POST", "/v1/gift-cards/lookup", Map.of("code", code), 200);
        checker.checkExchange(store, "POST", "/v1/prefetch", lines, 202);
    }

    private void checkOrders() {
        List<?> lines = List.of(Till.createLine(sku, 1));
        checkWrite("/v1/counts", Map.of("lines", List.of(Till.createLine(sku, 9))), 201);
        checkWrite("/v1/sales", Map.of("lines", List.of(Till.createLine(sku, 10)), "local_only", true), 409);
        Map<String, ?> order = till.createBody(Map.of("lines", lines, "order", true));
        checker.checkExchange(hubs, "POST", "/v1/stores/{store}/sales", order, 201);
        checkWrite("/v1/counts", Map.of("lines", List.of(Till.createLine(sku, 9))), 201);
        checker.checkExchange(store, "GET", "/v1/orders", null, 200);
        Map<String, ?> identity = Map.of("till", till.getName(), "sequence", order.get("sequence"));
        checkWrite("/v1/sales", Map.of("lines", lines, "order", true, "replaces", identity), 201);
        checker.checkExchange(
                hubs, "POST", "/v1/stores/{store}/voids", till.createBody(Map.of("original", identity)), 409);
    }

    private void checkBalanceWrites(String code) {
        String newAccount = TestChain.createUniqueNumber();
        String newCode = checkWrite("/v1/gift-cards", Map.of("empty", true, "code", "CARD" + newAccount), 201)
                .parseJson()
                .required("code")
                .asString();
        checkWrite("/v1/accounts", Map.of("account", newAccount), 201);
        checkWrite(
                "/v1/point-adjustments",
                Map.of("account", account, "points", 1, "reason", "transfer", "to_account", newAccount),
                201);
        checkWrite("/v1/account-blocks", Map.of("account", newAccount), 201);
        checkWrite("/v1/gift-card-loads", Map.of("code", code, "amount", 5), 201);
        checkWrite("/v1/gift-card-blocks", Map.of("code", code), 201);
        checkWrite("/v1/gift-card-loads", Map.of("code", code, "amount", 5), 409);
        checkWrite(
                "/v1/sales",
                Map.of(
                        "lines",
                        List.of(),
                        "gift_cards",
                        List.of(Map.of("code", newCode, "amount", 1), Map.of("code", code, "amount", 1))),
                409);
        checkWrite("/v1/gift-card-transfers", Map.of("code", code, "to_code", newCode, "amount", 5), 201);
    }

    private void checkHubWrites() {
        checker.checkExchange(hubs, "PUT", "/v1/items/{sku}", Map.of("name", "Pen", "oversell_limit", 0), 200);
        checker.checkExchange(
                hubs, "POST", "/v1/items/{sku}/adjustments", Map.of("quantity", 30, "reason", "count"), 201);
        checker.checkExchange(hubs, "PUT", "/v1/stores/{store}", null, 200);
        checkImport("products", Map.of("sku", sku, "name", "Pen", "unit", "each", "stock", 1));
        checkImport("accounts", Map.of("account", account, "points", 1, "home_store", STORE));
        checkImport("gift-cards", Map.of("code_hash", "0123456789abcdef", "balance", 5));
        checkImport("stock", Map.of("store", STORE, "sku", sku, "stock", 12));
        checkImport("demand", Map.of("store", STORE, "sku", sku, "units_per_day", 2.5));
    }

    /** A read must succeed. Any other operation must exist, and answer an invalid request as documented. */
    private void checkRemainingOperation(ApiClient api, Operation operation) {
        checker.checkQueryParameters(api, operation);
        if (operation.method().equals("GET") && checker.hasParameterValues(operation)) {
            checker.checkExchange(api, "GET", operation.path(), null, 200);
        } else if (!checker.wasChecked(operation)) {
            Object body = operation.method().equals("GET") ? null : Map.of("unknown_field", 1);
            ApiResponse response = checker.checkResponse(api, operation.method(), operation.path(), body);
            assertThat(response.status()).as("%s", response).isNotIn(401, 403, 405);
            assertThat(response.getProblemCode()).as("%s", response).isNotEqualTo("unknown_path");
        }
    }

    private ApiResponse checkWrite(String path, Map<String, ?> fields, int expectedStatus) {
        return checker.checkExchange(store, "POST", path, till.createBody(fields), expectedStatus);
    }

    private void checkImport(String subject, Map<String, ?> row) {
        checker.checkExchange(hubs, "POST", "/v1/imports/" + subject, Map.of("rows", List.of(row)), 200);
    }
}
