package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.deployment.NamedTokens;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.NodeFaults;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import com.valmere.escrow.transport.security.CertificateAuthority;
import com.valmere.escrow.transport.security.RepairSignature;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Scopes, the limit on credited points, and revocation, on running nodes. */
@ExtendWith(ChainExtension.class)
class NamedTokensTest {
    private static final int STORE = 3;

    @Test
    void aTillTokenLacksTheScopesOfStaffWrites(TestChain chain) {
        Till till = chain.createTill(STORE);
        Map.of(
                        "/v1/point-adjustments", "points",
                        "/v1/account-blocks", "points",
                        "/v1/gift-card-loads", "gift_cards",
                        "/v1/gift-card-transfers", "gift_cards",
                        "/v1/gift-card-blocks", "gift_cards")
                .forEach((path, scope) -> assertMissingScope(till.postOperation(path, Map.of()), scope));
    }

    @Test
    void aTillTokenHasTheScopeRepairOnlyWithTheAuthoritysSignatureOfIt(TestChain chain) throws IOException {
        ApiClient till = chain.createTill(STORE).getApi();
        CertificateAuthority authority =
                chain.getClient().getDirectory().readSecrets().createIssuer();
        String otherSignature =
                RepairSignature.signToken(authority, chain.getClient().getTillToken(1));

        assertMissingScope(till.sendRequest("GET", "/internal/logs", null), "repair");
        assertMissingScope(till.sendRequest("PUT", "/v1/certificate", Map.of()), "repair");
        for (String signature : List.of(otherSignature, "00", "not hexadecimal")) {
            assertMissingScope(
                    till.sendRequest("GET", "/internal/logs", null, Map.of(RepairSignature.HEADER, signature)),
                    "repair");
        }
        // Another test may have replaced the authority since the chain's client was opened.
        try (DeploymentClient client = chain.getCluster().openClient()) {
            ApiClient operator = client.createNodeClient(NodeId.ofStore(STORE, 1));
            operator.getJson("/internal/logs");
            assertMissingScope(operator.sendRequest("POST", "/v1/point-adjustments", Map.of()), "points");
        }
    }

    @Test
    void aTokenCreditsAtMostItsMaxPoints(TestChain chain) throws IOException {
        Till till = chain.createTill(STORE);
        String account = chain.createAccount(0, STORE);
        Map<String, ?> largeSale = Map.of("lines", List.of(), "account", account, "earn_points", 1_000_001);
        Map<String, ?> original = Map.of("store", 1, "till", "other", "sequence", 1);

        assertInvalidField(till.postOperation("/v1/sales", largeSale), "earn_points");
        // An unknown sku makes the leader parse the body again.
        assertInvalidField(
                till.postOperation(
                        "/v1/sales",
                        Map.of(
                                "lines",
                                List.of(Till.createLine("unknown", 1)),
                                "account",
                                account,
                                "earn_points",
                                1_000_001)),
                "earn_points");
        assertInvalidField(
                till.postOperation(
                        "/v1/returns",
                        Map.of(
                                "lines",
                                List.of(),
                                "account",
                                account,
                                "restore_points",
                                1_000_001,
                                "original",
                                original)),
                "restore_points");
        assertInvalidField(
                chain.getHubs().api().sendRequest("POST", "/v1/stores/" + STORE + "/sales", till.createBody(largeSale)),
                "earn_points");
        till.postOperation("/v1/sales", Map.of("lines", List.of(), "account", account, "earn_points", 1_000_000))
                .requireSuccess();

        ApiClient desk = till.getApi()
                .withToken(chain.addToken(STORE, "desk-" + account, "till,points", "--max-points", 1_000_001));
        Object recordedSale = till.createBody(largeSale);
        desk.sendRequest("POST", "/v1/sales", recordedSale).requireSuccess();
        // A retry is exempt from the lower limits of the till's and the hub's tokens.
        till.getApi().sendRequest("POST", "/v1/sales", recordedSale).requireSuccess();
        chain.getHubs()
                .api()
                .sendRequest("POST", "/v1/stores/" + STORE + "/sales", recordedSale)
                .requireSuccess();
        assertInvalidField(
                desk.sendRequest("POST", "/v1/point-adjustments", createGoodwill(till, account, 1_000_002)), "points");
        Map<String, ?> transfer =
                Map.of("account", account, "points", 1_000_002, "reason", "transfer", "to_account", "1");
        assertInvalidField(desk.sendRequest("POST", "/v1/point-adjustments", till.createBody(transfer)), "points");
        chain.waitUntilMerged(STORE);
        assertThat(chain.getHubs()
                        .api()
                        .getJson("/v1/accounts/" + account)
                        .required("balance")
                        .asLong())
                .isEqualTo(2_000_001);
    }

    @Test
    void aPartitionedStoreEnforcesScopesAndRevocationsAfterItsLeaderCrashes(TestChain chain) throws IOException {
        Till till = chain.createTill(STORE);
        String account = chain.createAccount(0, STORE);
        String name = "desk-" + account;
        chain.partitionStore(STORE);
        String token = chain.addToken(STORE, name, "points");
        ApiClient desk = till.getApi().withToken(token);
        NodeId leader = chain.waitForLeader(NodeId.ofStore(STORE, 1));
        chain.getCluster().killNodes(List.of(leader));

        desk.sendRequest("POST", "/v1/point-adjustments", createGoodwill(till, account, 5))
                .requireSuccess();
        assertMissingScope(desk.sendRequest("POST", "/v1/sales", Map.of()), "till");
        assertMissingScope(desk.sendRequest("GET", "/v1/accounts/" + account, null), "read");
        assertMissingScope(desk.sendRequest("GET", "/internal/logs", null), "repair");
        assertThat(chain.createTill(1)
                        .getApi()
                        .withToken(token)
                        .sendRequest("GET", "/metrics", null)
                        .status())
                .isEqualTo(401);
        assertThat(chain.runCommand("credentials", "list-tokens").requireSuccess())
                .contains(name)
                .doesNotContain(token);

        chain.runCommand("credentials", "revoke-token", "--store", STORE, name).requireSuccess();
        chain.getCluster().startNodes(List.of(leader));
        new NodeFaults(chain).waitUntilListening(List.of(leader));
        chain.waitForTokenStatus(STORE, token, 401);
        assertThat(chain.runCommand("credentials", "list-tokens").requireSuccess())
                .doesNotContain(name);
    }

    @Test
    void aHubTokenHasOnlyItsScopes(TestChain chain) throws IOException {
        String sku = chain.createItem(100);
        ApiClient shop = chain.getHubs().api().withToken(chain.addToken(NamedTokens.HUBS, "shop-" + sku, "orders"));
        Map<String, ?> sale = chain.createTill(STORE).createBody(Map.of("lines", List.of(Till.createLine(sku, 1))));

        shop.sendRequest("POST", "/v1/stores/" + STORE + "/sales", sale).requireSuccess();
        assertMissingScope(shop.sendRequest("PUT", "/v1/items/" + sku, Map.of("blocked", true)), "catalog");
        assertMissingScope(shop.sendRequest("POST", "/v1/items/" + sku + "/adjustments", Map.of()), "stock");
        assertMissingScope(shop.sendRequest("POST", "/v1/imports/accounts", Map.of()), "points");
        assertMissingScope(shop.sendRequest("POST", "/v1/imports/gift-cards", Map.of()), "gift_cards");
        assertMissingScope(shop.sendRequest("PUT", "/v1/settings", Map.of()), "admin");
        assertMissingScope(shop.sendRequest("GET", "/v1/feed", null), "read");
    }

    private static Map<String, ?> createGoodwill(Till till, String account, long points) {
        return till.createBody(Map.of("account", account, "points", points, "reason", "goodwill"));
    }

    private static void assertMissingScope(ApiResponse response, String scope) {
        assertThat(response.status()).as("%s", response).isEqualTo(403);
        assertThat(response.parseJson().required("missing_scope").asString()).isEqualTo(scope);
    }

    private static void assertInvalidField(ApiResponse response, String field) {
        assertThat(response.status()).as("%s", response).isEqualTo(400);
        assertThat(response.parseJson().required("field").asString()).isEqualTo(field);
    }
}
