package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.deployment.TokenName;
import com.valmere.escrow.client.DayTotals;
import com.valmere.escrow.client.Liabilities;
import com.valmere.escrow.client.Statement;
import com.valmere.escrow.client.StatementClient;
import com.valmere.escrow.client.TillClient;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.NodeFaults;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Statements, day totals and liabilities, through the Java client. */
@ExtendWith(ChainExtension.class)
class StatementTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @AutoClose
    private final HttpClient httpClient = HttpClient.newHttpClient();

    private TestChain chain;
    private StatementClient hubs;
    private String account;

    @BeforeEach
    void createAccount(TestChain testChain) throws IOException {
        chain = testChain;
        hubs = new StatementClient(httpClient, listUrls(NodeId.ofHub(1, 1)), readToken(TokenName.READ), TIMEOUT);
        account = chain.createAccount(1_000, 1);
    }

    @Test
    void aCutOffStoreClosesItsDayAndTheHubsAgreeAfterTwoLeadersCrash() throws IOException {
        String date = "2031-03-04";
        Till first = chain.createTill(1);
        Till second = chain.createTill(1);
        TillClient store =
                new TillClient(httpClient, listUrls(NodeId.ofStore(1, 1)), readToken(TokenName.ofTill(1)), TIMEOUT);
        postSale(first, Map.of("earn_points", 10, "redeem_points", 30, "business_date", date));
        chain.waitUntilMerged(1);
        chain.partitionStore(1);
        postSale(second, Map.of("earn_points", 7, "business_date", "2031/3/4"));
        second.postOperation(
                        "/v1/voids",
                        Map.of("original", Map.of("till", second.getName(), "sequence", 1), "business_date", date))
                .requireSuccess();
        postSale(first, Map.of("earn_points", 2, "business_date", "2031-03-05"));
        postSale(chain.createTill(2), Map.of("earn_points", 100));
        chain.waitUntilMerged(2);
        chain.getCluster()
                .killNodes(List.of(chain.waitForLeader(NodeId.ofStore(1, 1)), chain.waitForLeader(NodeId.ofHub(1, 1))));

        DayTotals closed = store.readTotals(date, null);

        assertThat(closed.tills())
                .containsExactlyInAnyOrder(
                        new DayTotals.Till(
                                first.getName(),
                                Map.of("sale", 1L),
                                Map.of("points_earned", 10L, "points_redeemed", 30L)),
                        new DayTotals.Till(
                                second.getName(),
                                Map.of("sale", 1L, "void", 1L),
                                Map.of("points_earned", 7L, "points_reversed", 7L)));
        assertThat(closed.total().operationCounts()).isEqualTo(Map.of("sale", 2L, "void", 1L));
        DayTotals partial = hubs.readTotals(1, date, null);
        assertThat(partial.total().operationCounts()).isEqualTo(Map.of("sale", 1L));
        assertThat(partial.completeThrough()).isLessThan(closed.completeThrough());
        assertChanges(-20, 100);

        chain.getCluster().startAll();
        chain.reconnectStore(1);

        assertChanges(-20, 7, -7, 2, 100);
        DayTotals merged = hubs.readTotals(1, date, null);
        assertThat(merged.completeThrough()).isGreaterThanOrEqualTo(closed.completeThrough());
        assertThat(merged.tills()).isEqualTo(closed.tills());
    }

    @Test
    void oneKeyJoinsACardsHistoryBalanceAndStatement() throws IOException {
        chain.waitUntilMerged(1);
        Liabilities before = hubs.readLiabilities();
        Till till = chain.createTill(1);
        String code = till.postOperation("/v1/gift-cards", Map.of("amount", 5_000))
                .requireSuccess()
                .required("code")
                .asString();
        postSale(till, Map.of("earn_points", 12, "gift_card", Map.of("code", code, "amount", 1_200)));
        chain.waitUntilMerged(1);

        JsonNode issue = chain.getHubs().api().getJson("/v1/stores/1/operations/" + till.getName() + "/1");
        String key = issue.required("gift_card_key").asString();

        assertThat(chain.getHubs().streamList("/v1/balances", "balances"))
                .filteredOn(row -> row.path("gift_card_key").asString().equals(key))
                .map(row -> row.required("balance").asLong())
                .containsExactly(3_800L);
        waitUntilAsserted(() -> assertThat(
                        hubs.findGiftCardStatement(key, null, 10).orElseThrow().operations())
                .map(Statement.Entry::amounts)
                .containsExactly(Map.of("gift_card_issued", 5_000L), Map.of("gift_card_spent", 1_200L)));
        Liabilities after = hubs.readLiabilities();
        assertThat(after.giftCards().count()).isEqualTo(before.giftCards().count() + 1);
        assertThat(after.giftCards().balance().subtract(before.giftCards().balance()))
                .isEqualTo(BigInteger.valueOf(3_800));
        assertThat(after.points().balance().subtract(before.points().balance())).isEqualTo(BigInteger.valueOf(12));
        byte[] storeSecret = chain.getCluster().getDirectory().readSecrets().giftCardSecret();
        assertThat(key).isNotEqualTo(Keys.formatGiftCard(new GiftCardHasher(storeSecret).computeKey(code)));
        assertThat(hubs.findGiftCardStatement("gc_c000000000000000", null, 10)).isEmpty();
        assertThat(hubs.findAccountStatement(TestChain.createUniqueNumber(), null, 10))
                .isEmpty();
    }

    @Test
    void aNodeRebuildsItsIndexAfterACrashADeletionAndDamage() throws IOException {
        Till till = chain.createTill(1);
        List<NodeId> nodes = NodeId.ofHub(1, 1).getGroupMembers();
        NodeFaults faults = new NodeFaults(chain);
        postSale(till, Map.of("earn_points", 1));
        assertChanges(1);
        chain.getCluster().killNodes(nodes);
        TestChain.deleteDirectory(faults.getDataDirectory(nodes.get(1)).resolve("statements"));
        for (Path manifest : faults.findFiles(nodes.get(2), "statements", "MANIFEST-*")) {
            Files.writeString(manifest, "This is no manifest, and it is longer than the header of a record.");
        }
        chain.getCluster().startAll();
        postSale(till, Map.of("earn_points", 2));
        chain.waitUntilMerged(1);

        // With the other two nodes stopped, a stale read can only come from this one.
        for (NodeId node : nodes) {
            chain.getCluster()
                    .stopNodes(
                            nodes.stream().filter(other -> !other.equals(node)).toList());
            waitUntilAsserted(() -> assertThat(chain.getHub(node.replica())
                            .api()
                            .getJson("/v1/accounts/" + account + "/operations?consistency=stale")
                            .findValuesAsString("change"))
                    .containsExactly("1", "2"));
            chain.getCluster().startAll();
            faults.waitUntilReady(nodes);
        }
    }

    /** Reads the account's statement in pages of two entries. */
    private void assertChanges(long... expectedChanges) {
        waitUntilAsserted(() -> {
            List<Statement.Entry> entries = new ArrayList<>();
            Statement page = null;
            do {
                page = hubs.findAccountStatement(account, page == null ? null : page.next(), 2)
                        .orElseThrow();
                entries.addAll(page.operations());
            } while (page.next() != null);
            assertThat(entries.stream().mapToLong(Statement.Entry::change).toArray())
                    .containsExactly(expectedChanges);
            assertThat(page.balance())
                    .isEqualTo(page.imported()
                            + entries.stream()
                                    .mapToLong(Statement.Entry::change)
                                    .sum());
        });
    }

    private void postSale(Till till, Map<String, ?> fields) {
        Map<String, Object> sale = new HashMap<>(fields);
        sale.putAll(Map.of("lines", List.of(), "account", account));
        till.postOperation("/v1/sales", sale).requireSuccess();
    }

    private List<URI> listUrls(NodeId member) {
        return member.getGroupMembers().stream()
                .map(node -> chain.getClient().getDeployment().getNode(node).getUrl())
                .toList();
    }

    private String readToken(TokenName name) throws IOException {
        return chain.getCluster().getDirectory().readSecrets().getToken(name);
    }
}
