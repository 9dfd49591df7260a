package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.deployment.NamedTokens;
import com.valmere.escrow.client.AdminActionClient;
import com.valmere.escrow.client.AdminActionClient.Entry;
import com.valmere.escrow.client.Identity;
import com.valmere.escrow.client.Operation;
import com.valmere.escrow.client.Result;
import com.valmere.escrow.client.TillClient;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.actions.AdminActions;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.NodeFaults;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The log of administrative actions on real processes, through the Java client. */
@ExtendWith(ChainExtension.class)
class AdminActionsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int STORE = 2;

    @AutoClose
    private final HttpClient httpClient = HttpClient.newHttpClient();

    @Test
    void anItemBlockStaysListedAfterItsLeaderLosesItsDisk(TestChain chain) throws IOException {
        String sku = chain.createItem(10);
        String token = chain.addToken(NamedTokens.HUBS, "buyer-" + sku, "catalog,audit");
        AdminActionClient log =
                new AdminActionClient(httpClient, chain.getHubs().api().getUrls(), token, TIMEOUT);
        NodeId leader = chain.waitForLeader(NodeId.ofHub(1, 1));
        chain.getClient()
                .createNodeClient(leader)
                .withToken(token)
                .sendRequest("PUT", "/v1/items/" + sku, Map.of("blocked", true), Map.of("On-Behalf-Of", "<buyer 7>"))
                .requireSuccess();

        chain.getCluster().killNodes(List.of(leader));
        TestChain.deleteDirectory(new NodeFaults(chain).getDataDirectory(leader).resolve(AdminActions.DIRECTORY));

        assertThat(log.readPage(null, 1).missingNodes()).containsExactly(leader.toString());
        assertThat(listFinishedEntries(log, "buyer-" + sku)).last().satisfies(entry -> {
            assertThat(entry.node()).isEqualTo(leader.toString());
            assertThat(entry.actor()).isEqualTo("<buyer 7>");
            assertThat(entry.path()).isEqualTo("/v1/items/" + sku);
            assertThat(entry.fields()).isEqualTo(Map.of("blocked", true));
            assertThat(entry.status()).isEqualTo(200);
        });
        chain.getCluster().startNodes(List.of(leader));
        waitUntilAsserted(
                () -> assertThat(new NodeFaults(chain).getDataDirectory(leader).resolve(AdminActions.DIRECTORY))
                        .isDirectoryContaining("glob:**/" + leader + ".*"));
    }

    @Test
    void aPartitionedStoreRecordsStaffWritesAcrossItsLeadersCrash(TestChain chain) throws IOException {
        String account = chain.createAccount(0, STORE);
        Till till = chain.createTill(STORE);
        String code = till.postOperation("/v1/gift-cards", Map.of("amount", 5))
                .requireSuccess()
                .required("code")
                .asString();
        String name = "desk-" + account;
        String token = chain.addToken(STORE, name, "till,points,gift_cards,audit");
        NodeId leader = chain.waitForLeader(NodeId.ofStore(STORE, 1));
        chain.partitionStore(STORE);
        ApiClient leaderApi = chain.getClient().createNodeClient(leader).withToken(token);
        leaderApi.sendRequest("POST", "/v1/gift-card-loads", till.createBody(Map.of("code", code, "amount", 9)));
        leaderApi
                .sendRequest(
                        "POST",
                        "/v1/sales",
                        till.createBody(Map.of("lines", List.of(), "account", account, "earn_points", 1)))
                .requireSuccess();
        chain.getCluster().killNodes(List.of(leader));

        Result result = new TillClient(httpClient, till.getApi().getUrls(), token, TIMEOUT)
                .withActor("Zoë + 1")
                .submit(new Identity(name, 1), Operation.PointAdjustment.ofGoodwill(account, 40));

        assertThat(result).isInstanceOf(Result.Accepted.class);
        List<Entry> entries = listFinishedEntries(
                new AdminActionClient(httpClient, till.getApi().getUrls(), token, TIMEOUT), name);
        assertThat(entries)
                .map(Entry::path, Entry::actor, Entry::status, Entry::error)
                .contains(
                        tuple("/v1/gift-card-loads", null, 409, "blocked_while_partitioned"),
                        tuple("/v1/point-adjustments", "Zoë + 1", 201, null));
        assertThat(entries.toString()).doesNotContain(code, token, "/v1/sales");
        assertThat(till.getApi().sendRequest("GET", "/v1/admin-actions", null).status())
                .isEqualTo(403);
    }

    private static List<Entry> listFinishedEntries(AdminActionClient log, String tokenName) {
        List<Entry> entries = new ArrayList<>();
        String after = null;
        do {
            AdminActionClient.Page page = log.readPage(after, 1_000);
            assertThat(page.isComplete()).isTrue();
            entries.addAll(page.entries());
            after = page.next();
        } while (after != null);
        return entries.stream()
                .filter(entry ->
                        entry.token().equals(tokenName) && entry.phase().equals("finished"))
                .toList();
    }
}
