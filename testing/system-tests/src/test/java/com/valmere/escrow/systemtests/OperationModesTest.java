package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.hub.api.ItemDocument;
import com.valmere.escrow.localcluster.proxy.LinkEnd;
import com.valmere.escrow.localcluster.proxy.LinkShape;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.DedicatedChain;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Every operation follows its rule in each of the three modes, and the hubs then show the sum of what was accepted. */
@ExtendWith(ChainExtension.class)
class OperationModesTest {
    private static final int STORE = 1;
    private static final int OTHER_STORE = 2;
    private static final long STOCK = 90_000;
    private static final long POINTS = 400;
    private static final Set<String> BLOCKED_IN_CUT = Set.of("found", "signup", "gift_card_issue");

    /** Prolongs the first phase of recovery, in which the shards have not merged the cut's operations. */
    private static final LinkShape SLOW_LINK = new LinkShape(800, 0);

    private record Request(String path, Map<String, ?> fields) {}

    private final List<JsonNode> receipts = new ArrayList<>();
    private TestChain chain;
    private Till till;
    private String sku;
    private String account;

    @BeforeEach
    void createData(TestChain testChain) {
        chain = testChain;
        till = chain.createTill(STORE);
        sku = chain.createItem(STOCK);
        account = chain.createAccount(POINTS, STORE);
    }

    @Test
    @DedicatedChain(storeCount = 2, hasSessionTimeout = false, hasLongBorrowTimeout = true)
    void everyOperationFollowsItsRuleInEveryMode() throws IOException {
        String roamingAccount = chain.createAccount(POINTS, OTHER_STORE);
        String scarceSku = createItemWithStandby();
        String cardCode = issueGiftCard(1_000);
        Map<String, ?> cardPayment = Map.of("lines", List.of(), "gift_card", Map.of("code", cardCode, "amount", 300));
        receipts.add(till.postOperation("/v1/sales", cardPayment).requireSuccess());
        sendRequests("connected", createRequests());

        chain.partitionStore(STORE);
        sendRequests("partitioned", createRequests());
        assertSliceBoundsDebits();
        assertAllowanceBoundsRedemptions(roamingAccount);
        Map<String, ?> standbySale = Map.of("lines", List.of(Till.createLine(scarceSku, getSliceIfCut(scarceSku))));
        receipts.add(till.postOperation("/v1/sales", standbySale).requireSuccess());
        assertThat(lookUpGiftCard(cardCode).path("balance").isNull()).isTrue();
        waitUntilAsserted(() ->
                assertThat(listCharges()).as("the charge of the cut is queued").hasSize(1));

        Map<String, Request> recoveryRequests = createRequests();
        // The sale of standby units opens a claim. Recovery lasts until the other store releases its units.
        chain.getLinks().cutStores(List.of(OTHER_STORE));
        chain.getLinks().setShape(List.of(LinkEnd.ofStore(STORE)), SLOW_LINK);
        chain.getLinks().healStores(List.of(STORE));
        chain.waitForMode(STORE, "recovery");
        sendRequests("recovery", recoveryRequests);
        chain.getLinks().resetShapes(Set.of(LinkEnd.ofStore(STORE)));
        chain.reconnectStore(OTHER_STORE);
        chain.reconnectStore(STORE);

        // Each round sells 5 + 3 + 2, voids the 3, restocks 1, receives 7 and writes off 4; two rounds find 6.
        ItemDocument item = chain.getHubs().getItem(sku);
        assertThat(item.sold()).isEqualTo(3 * 7);
        assertThat(item.onHand()).isEqualTo(STOCK + 3 * (-7 + 1 + 7 - 4) + 2 * 6);
        // Each round earns 20 + 10, redeems 5, and reverses 4. The voided sale's points cancel out.
        assertThat(chain.getHubs().getAccount(account).balance()).isEqualTo(POINTS + 3 * (30 - 5 - 4));
        assertThat(chain.getHubs().getAccount(roamingAccount).balance()).isEqualTo(POINTS - 100);
        assertThat(lookUpGiftCard(cardCode).path("balance").asLong()).isEqualTo(700);
        waitUntilAsserted(() -> assertThat(listCharges()).hasSize(3));
        assertHistoryHasReceipts(cardCode);
        chain.assertCleanAudit();
    }

    @Test
    void exactlyOneOfRacingSignupsSucceeds() {
        Map<String, ?> signup = Map.of("account", TestChain.createUniqueNumber());
        List<CompletableFuture<ApiResponse>> races = List.of(1, 2, 3).stream()
                .map(store -> postAsync(chain.createTill(store), new Request("/v1/accounts", signup)))
                .toList();

        assertThat(races.stream().map(CompletableFuture::join).map(ApiResponse::getProblemCode))
                .containsExactlyInAnyOrder("", "already_exists", "already_exists");
    }

    @Test
    void anotherStoreCanSpendAWholeBalanceButNoMore() {
        String cardCode = issueGiftCard(50);
        Till otherTill = chain.createTill(2);

        assertThat(otherTill
                        .postOperation("/v1/sales", createPayment(POINTS + 1, cardCode, 50))
                        .getProblemCode())
                .isEqualTo("insufficient_points");
        assertThat(otherTill
                        .postOperation("/v1/sales", createPayment(POINTS, cardCode, 51))
                        .getProblemCode())
                .isEqualTo("insufficient_funds");
        Map<String, Object> payment = otherTill.createBody(createPayment(POINTS, cardCode, 50));
        otherTill.getApi().sendRequest("POST", "/v1/sales", payment).requireSuccess();
        assertThat(otherTill
                        .getApi()
                        .getJson("/v1/accounts/" + account)
                        .path("balance")
                        .asLong())
                .isZero();

        otherTill
                .postOperation(
                        "/v1/voids",
                        Map.of("original", Map.of("till", payment.get("till"), "sequence", payment.get("sequence"))))
                .requireSuccess();
        assertThat(otherTill
                        .getApi()
                        .getJson("/v1/accounts/" + account)
                        .path("balance")
                        .asLong())
                .isEqualTo(POINTS);
    }

    private Map<String, ?> createPayment(long points, String cardCode, long amount) {
        return Map.of(
                "lines",
                createLines(1),
                "account",
                account,
                "redeem_points",
                points,
                "gift_card",
                Map.of("code", cardCode, "amount", amount));
    }

    /** Records the two sales that the round's void and return name, and returns one request of every kind. */
    private Map<String, Request> createRequests() {
        long voidedSequence = sellWithPoints(3, 9, 8);
        long returnedSequence = sellWithPoints(2, 10, 0);
        Map<String, ?> original = Map.of("store", STORE, "till", till.getName(), "sequence", returnedSequence);
        Map<String, Request> requests = new LinkedHashMap<>();
        requests.put("sale", new Request("/v1/sales", createSale(5, 20, 5)));
        requests.put(
                "void",
                new Request(
                        "/v1/voids", Map.of("original", Map.of("till", till.getName(), "sequence", voidedSequence))));
        requests.put(
                "return",
                new Request(
                        "/v1/returns",
                        Map.of(
                                "lines",
                                createLines(1),
                                "account",
                                account,
                                "reverse_points",
                                4,
                                "original",
                                original)));
        requests.put("delivery", new Request("/v1/deliveries", Map.of("lines", createLines(7))));
        requests.put("found", new Request("/v1/deliveries", Map.of("lines", createLines(6), "reason", "found")));
        requests.put("write_off", new Request("/v1/write-offs", Map.of("lines", createLines(4))));
        requests.put("signup", new Request("/v1/accounts", Map.of("account", TestChain.createUniqueNumber())));
        requests.put("gift_card_issue", new Request("/v1/gift-cards", Map.of("amount", 25)));
        requests.put("supplier_charge", new Request("/v1/supplier-charges", Map.of("supplier", "dairy", "amount", 99)));
        return requests;
    }

    private void sendRequests(String mode, Map<String, Request> requests) {
        Map<String, CompletableFuture<ApiResponse>> responses = new LinkedHashMap<>();
        requests.forEach((name, request) -> {
            // In a cut, a write-off takes only the store's record, which covers it after the round's credits.
            if (mode.equals("partitioned") && name.equals("write_off")) {
                responses.values().forEach(CompletableFuture::join);
            }
            responses.put(name, postAsync(till, request));
        });
        responses.forEach((name, pending) -> {
            ApiResponse response = pending.join();
            assertThat(response.parseJson().path("mode").asString())
                    .as("%s: %s", name, response)
                    .isEqualTo(mode);
            if (mode.equals("partitioned") && BLOCKED_IN_CUT.contains(name)) {
                assertThat(response.getProblemCode()).as(name).isEqualTo("blocked_while_partitioned");
            } else {
                assertThat(response.status())
                        .as("%s: %s", name, response)
                        .isEqualTo(name.equals("supplier_charge") ? 202 : 201);
                receipts.add(response.parseJson());
            }
        });
    }

    /** Creates an item with an empty pool and a standby part at {@link #STORE}, whose sale in a cut opens a claim. */
    private String createItemWithStandby() {
        String scarceSku = chain.createItem(0);
        Till otherTill = chain.createTill(OTHER_STORE);
        Map<String, ?> delivery = Map.of("lines", List.of(Till.createLine(scarceSku, 3)));
        receipts.add(till.postOperation("/v1/deliveries", delivery).requireSuccess());
        otherTill.postOperation("/v1/deliveries", delivery).requireSuccess();
        waitUntilAsserted(() -> {
            assertThat(till.getSlice(scarceSku) + otherTill.getSlice(scarceSku)).isEqualTo(6);
            assertThat(getSliceIfCut(scarceSku)).isGreaterThan(till.getSlice(scarceSku));
        });
        chain.getHubs().waitForPropagation();
        return scarceSku;
    }

    private long getSliceIfCut(String itemSku) {
        return till.getApi()
                .getJson("/v1/items/" + itemSku)
                .required("slice_if_cut")
                .asLong();
    }

    /** The item's shard may be partitioned a moment after the store's first one, and its slice then grows. */
    private void assertSliceBoundsDebits() {
        long sliceIfCut = getSliceIfCut(sku);
        Map<String, ?> excess = Map.of("lines", createLines(sliceIfCut + 1));
        assertThat(till.postOperation("/v1/sales", excess).getProblemCode()).isEqualTo("insufficient_stock");
        assertThat(till.postOperation("/v1/write-offs", excess).getProblemCode())
                .isEqualTo("insufficient_stock");
        assertThat(till.getSlice(sku)).isEqualTo(sliceIfCut);
    }

    private void assertAllowanceBoundsRedemptions(String roamingAccount) {
        String path = "/v1/accounts/" + roamingAccount;
        long allowance = till.getApi().getJson(path).path("slice").asLong();
        assertThat(allowance).isBetween(100L, POINTS);
        receipts.add(redeemPoints(roamingAccount, 100).requireSuccess());
        assertThat(till.getApi().getJson(path).path("slice").asLong()).isEqualTo(allowance - 100);
        assertThat(redeemPoints(roamingAccount, allowance - 99).getProblemCode())
                .isEqualTo("insufficient_points");
    }

    private void assertHistoryHasReceipts(String cardCode) {
        for (int hub : TestChain.HUBS) {
            List<JsonNode> history = chain.getHub(hub)
                    .streamOperations(STORE)
                    .filter(this::isOfTill)
                    .toList();
            assertThat(history.stream().map(OperationModesTest::summarizeReceipt))
                    .containsExactlyInAnyOrderElementsOf(receipts.stream()
                            .map(OperationModesTest::summarizeReceipt)
                            .toList());
            assertThat(history.toString()).doesNotContain(cardCode);
        }
    }

    private static List<JsonNode> summarizeReceipt(JsonNode body) {
        return List.of(body.path("sequence"), body.path("type"), body.path("position"), body.path("mode"));
    }

    private List<JsonNode> listCharges() {
        return chain.getSupplier().listCharges().stream()
                .map(charge -> charge.body())
                .filter(this::isOfTill)
                .toList();
    }

    private boolean isOfTill(JsonNode record) {
        return record.path("till").asString().equals(till.getName());
    }

    private long sellWithPoints(long quantity, long earnPoints, long redeemPoints) {
        receipts.add(till.postOperation("/v1/sales", createSale(quantity, earnPoints, redeemPoints))
                .requireSuccess());
        return receipts.getLast().required("sequence").asLong();
    }

    private ApiResponse redeemPoints(String redeemingAccount, long points) {
        return till.postOperation(
                "/v1/sales", Map.of("lines", List.of(), "account", redeemingAccount, "redeem_points", points));
    }

    private String issueGiftCard(long amount) {
        receipts.add(
                till.postOperation("/v1/gift-cards", Map.of("amount", amount)).requireSuccess());
        return receipts.getLast().required("code").asString();
    }

    private JsonNode lookUpGiftCard(String code) {
        return till.getApi()
                .sendRequest("POST", "/v1/gift-cards/lookup", Map.of("code", code))
                .requireSuccess();
    }

    private Map<String, ?> createSale(long quantity, long earnPoints, long redeemPoints) {
        return Map.of(
                "lines",
                createLines(quantity),
                "account",
                account,
                "earn_points",
                earnPoints,
                "redeem_points",
                redeemPoints);
    }

    private List<Map<String, Object>> createLines(long quantity) {
        return List.of(Till.createLine(sku, quantity));
    }

    private static CompletableFuture<ApiResponse> postAsync(Till sender, Request request) {
        return CompletableFuture.supplyAsync(
                () -> sender.postOperation(request.path(), request.fields()),
                Thread.ofPlatform().daemon()::start);
    }
}
