package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.hub.api.ItemDocument;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.Receipt;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** The main job: an acknowledged sale survives crashes and a cut, and appears exactly once at every hub. */
@ExtendWith(ChainExtension.class)
class ExactlyOnceTest {
    private static final List<Integer> STORES = List.of(1, 2, 3);
    private static final long AMPLE_STOCK = 10_000_000;
    private static final long SCARCE_STOCK = 90;

    @Test
    void everyAcknowledgedSaleReachesEveryHubOnce(TestChain chain) throws IOException {
        String ampleSku = chain.createItem(AMPLE_STOCK);
        String scarceSku = chain.createItem(SCARCE_STOCK);
        List<JsonNode> scarceSales;
        List<Receipt> ampleSales;
        try (SalesLoad load =
                new SalesLoad(STORES.stream().map(chain::createTill).toList(), ampleSku)) {
            load.waitForProgress();
            chain.getCluster().killNodes(List.of(chain.waitForLeader(NodeId.ofStore(1, 1))));
            load.waitForProgress();
            chain.getCluster().killNodes(List.of(chain.waitForLeader(NodeId.ofHub(1, 1))));
            load.waitForProgress();

            chain.partitionStore(1);
            scarceSales = sellWholeSlice(chain.createTill(1), scarceSku);
            load.waitForProgress();

            chain.getLinks().healStores(List.of(1));
            chain.waitForMode(1, "connected");
            load.waitForProgress();
            ampleSales = load.stopTills();
        }
        chain.runCommand("cluster", "down").requireSuccess();
        chain.runCommand("cluster", "up").requireSuccess();
        STORES.forEach(chain::waitUntilMerged);

        List<Receipt> allSales = new ArrayList<>(ampleSales);
        scarceSales.stream().map(Receipt::parse).forEach(allSales::add);
        for (int hub : TestChain.HUBS) {
            assertHistory(chain.getHub(hub), allSales);
            assertItem(chain.getHub(hub), ampleSku, AMPLE_STOCK, ampleSales.size());
            assertItem(chain.getHub(hub), scarceSku, SCARCE_STOCK, scarceSales.size());
        }
        assertReplayed(chain, scarceSales.getFirst(), scarceSku);
        chain.assertCleanAudit();
    }

    @Test
    void aCutSurvivesTheRestartOfItsStore(TestChain chain) throws IOException {
        String sku = chain.createItem(AMPLE_STOCK);
        List<NodeId> nodes = NodeId.ofStore(2, 1).getGroupMembers();
        chain.runCommand("cluster", "cut", "--stores", 2).requireSuccess();
        chain.getCluster().killNodes(nodes);
        nodes.parallelStream()
                .forEach(node -> chain.runCommand("cluster", "start", node).requireSuccess());
        waitUntilAsserted(() -> assertThat(chain.getHubs().getStore(2).mode()).isEqualTo("partitioned"));

        JsonNode sale = chain.createTill(2).postSale(sku, 3).requireSuccess();
        assertThat(sale.path("mode").asString()).isEqualTo("partitioned");
        assertThat(chain.getHubs().getItem(sku).sold()).isZero();

        chain.reconnectStore(2);
        assertThat(chain.getHubs().getItem(sku).sold()).isEqualTo(3);
    }

    private static List<JsonNode> sellWholeSlice(Till till, String sku) {
        long slice = till.getSlice(sku);
        assertThat(slice).isPositive();
        List<JsonNode> sales = new ArrayList<>();
        for (long count = 0; count < slice; count++) {
            sales.add(till.postSale(sku, 1).requireSuccess());
        }
        ApiResponse refusal = till.postSale(sku, 1);
        assertThat(refusal.status()).isEqualTo(409);
        assertThat(refusal.getProblemCode()).isEqualTo("insufficient_stock");
        assertThat(refusal.parseJson().path("mode").asString()).isEqualTo("partitioned");
        return sales;
    }

    private static void assertHistory(HubClient hub, List<Receipt> expected) {
        Set<String> tills = expected.stream().map(Receipt::till).collect(Collectors.toSet());
        assertThat(STORES.stream()
                        .flatMap(hub::streamOperations)
                        .map(Receipt::parse)
                        .filter(sale -> tills.contains(sale.till())))
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    private static void assertItem(HubClient hub, String sku, long stock, long soldCount) {
        assertThat(hub.getItem(sku))
                .extracting(ItemDocument::sold, ItemDocument::onHand, ItemDocument::debt)
                .containsExactly(soldCount, stock - soldCount, 0L);
    }

    private static void assertReplayed(TestChain chain, JsonNode acknowledgement, String sku) {
        Receipt sale = Receipt.parse(acknowledgement);
        Map<String, ?> request =
                Map.of("till", sale.till(), "sequence", sale.sequence(), "lines", List.of(Till.createLine(sku, 1)));
        for (NodeId node : NodeId.ofStore(sale.store(), 1).getGroupMembers()) {
            ApiResponse replay = chain.getClient().createNodeClient(node).sendRequest("POST", "/v1/sales", request);
            assertThat(replay.parseJson()).isEqualTo(acknowledgement);
            assertThat(replay.headers().firstValue("Idempotent-Replayed")).contains("true");
        }
    }
}
