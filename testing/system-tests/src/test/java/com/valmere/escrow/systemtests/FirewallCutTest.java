package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.NamespaceChain.HUB_HOSTS;
import static com.valmere.escrow.systemtests.harness.NamespaceChain.STORE_HOSTS;
import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.systemtests.harness.NamespaceChain;
import com.valmere.escrow.systemtests.harness.NamespaceChain.Answer;
import com.valmere.escrow.systemtests.harness.NamespaceNetwork;
import com.valmere.escrow.systemtests.harness.StartsChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Cuts by firewall, which unlike the proxy's also drop TCP's handshakes and acknowledgements. A till sells in every
 * cut, and each of its sales must reach each hub once.
 */
class FirewallCutTest {
    private static final String SKU = "4006381333931";
    private static final String ITEM_PATH = "/v1/items/" + SKU;
    private static final long STOCK = 1_000_000;
    private static final int SALES_PER_STEP = 5;
    private static final List<Integer> FLAP_DURATIONS_MS = List.of(3_500, 100, 700, 300, 1_500, 50);

    private NamespaceNetwork network;
    private NamespaceChain chain;
    private long saleCount;

    @Test
    @StartsChain
    void everySaleReachesEveryHubOnce(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        try (NamespaceNetwork hosts = new NamespaceNetwork(HUB_HOSTS.size() + STORE_HOSTS.size());
                NamespaceChain deployment = new NamespaceChain(hosts, directory)) {
            network = hosts;
            chain = deployment;
            waitForMode("connected");
            Path products = Files.writeString(
                    directory.resolve("products.csv"), "sku,name,unit,stock\n" + SKU + ",Pen,each," + STOCK);
            chain.runCommand("import", "products", products).requireSuccess();

            sellInPartition(() -> network.cutBetween(STORE_HOSTS, HUB_HOSTS));
            sellInPartition(() -> network.dropPackets(HUB_HOSTS, STORE_HOSTS));
            isolateRegion();
            isolateHubFromHubs();
            isolateStoreLeader();
            flapWhileMerging();

            HUB_HOSTS.forEach(this::assertHistory);
            chain.runCommand("audit").requireSuccess();
        }
    }

    private void sellInPartition(Runnable cut) {
        cut.run();
        sellItems(STORE_HOSTS);
        waitForMode("partitioned");
        sellItems(STORE_HOSTS);
        healAndWaitForMerge();
    }

    /** The store still reaches its own hub, which has no quorum. */
    private void isolateRegion() {
        List<Integer> region = Stream.concat(Stream.of(1), STORE_HOSTS.stream()).toList();
        sellInPartition(() -> network.cutBetween(region, List.of(2, 3)));
    }

    /** The store moves to another hub, and the isolated one must not present its old balance as current. */
    private void isolateHubFromHubs() {
        network.cutBetween(List.of(1), List.of(2, 3));
        sellItems(STORE_HOSTS);
        waitUntilSold(2);
        assertThat(chain.sendRequest(1, ITEM_PATH, null).status()).isEqualTo(503);
        Answer staleRead = chain.sendRequest(1, ITEM_PATH + "?consistency=stale", null);
        assertThat(staleRead.body().required("sold").asLong()).isLessThan(saleCount);
        healAndWaitForMerge();
    }

    /** The deposed leader still reaches the hubs, but may acknowledge nothing. */
    private void isolateStoreLeader() {
        List<Integer> leaders = new ArrayList<>();
        waitUntilAsserted(() -> {
            leaders.clear();
            STORE_HOSTS.stream()
                    .filter(host -> getStatus(host).path("is_leader").asBoolean(false))
                    .forEach(leaders::add);
            assertThat(leaders).hasSize(1);
        });
        List<Integer> followers =
                STORE_HOSTS.stream().filter(host -> !leaders.contains(host)).toList();
        network.cutBetween(leaders, followers);
        assertThat(sendSale(leaders.getFirst(), saleCount + 1).status()).isIn(0, 503);
        sellItems(followers);
        waitUntilSold(1);
        healAndWaitForMerge();
    }

    /** The short intervals end in the middle of a reconnection or a merge. */
    private void flapWhileMerging() {
        for (int index = 0; index < FLAP_DURATIONS_MS.size(); index += 2) {
            network.cutBetween(STORE_HOSTS, HUB_HOSTS);
            sellItems(STORE_HOSTS);
            Polling.sleep(Duration.ofMillis(FLAP_DURATIONS_MS.get(index)));
            network.healAll();
            Polling.sleep(Duration.ofMillis(FLAP_DURATIONS_MS.get(index + 1)));
        }
        healAndWaitForMerge();
    }

    private void sellItems(List<Integer> hosts) {
        for (int index = 0; index < SALES_PER_STEP; index++) {
            long sequence = ++saleCount;
            int host = hosts.get(index % hosts.size());
            waitUntilAsserted(
                    () -> assertThat(sendSale(host, sequence).status()).isEqualTo(201));
        }
    }

    private Answer sendSale(int host, long sequence) {
        return chain.sendRequest(
                host, "/v1/sales", Map.of("till", 1, "sequence", sequence, "lines", List.of(Till.createLine(SKU, 1))));
    }

    private void healAndWaitForMerge() {
        network.healAll();
        waitForMode("connected");
        HUB_HOSTS.forEach(this::waitUntilSold);
    }

    private void waitUntilSold(int hubHost) {
        waitUntilAsserted(() -> assertThat(chain.sendRequest(hubHost, ITEM_PATH, null)
                        .body()
                        .path("sold")
                        .asLong(-1))
                .as("sold, at hub %d", hubHost)
                .isEqualTo(saleCount));
    }

    private void waitForMode(String mode) {
        waitUntilAsserted(
                () -> assertThat(getStatus(STORE_HOSTS.getFirst()).path("mode").asString(""))
                        .isEqualTo(mode));
    }

    private JsonNode getStatus(int host) {
        return chain.sendRequest(host, "/v1/status", null).body();
    }

    private void assertHistory(int hubHost) {
        waitUntilAsserted(() -> assertThat(chain.sendRequest(hubHost, "/v1/stores/1/operations?limit=1000", null)
                        .body()
                        .path("operations"))
                .map(operation -> operation.required("sequence").asLong())
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(1, saleCount).boxed().toList()));
    }
}
