package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Reading the ledger from real hub nodes. */
@ExtendWith(ChainExtension.class)
class HubReadTest {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    @Test
    void isolatedHubNeverServesAStaleReadAsCurrent(TestChain chain) throws IOException {
        String sku = chain.createItem(100);
        String path = "/v1/items/" + sku;
        NodeId leader = chain.waitForLeader(NodeId.ofHub(1, Skus.getShard(sku, TestChain.SHARD_COUNT)));
        ApiClient isolatedNode = chain.getClient().createNodeClient(leader);

        chain.getLinks().cutHub(leader.replica());
        assertThat(isolatedNode.sendOnce("GET", path, null, REQUEST_TIMEOUT).status())
                .isEqualTo(503);
        chain.getHub(leader.replica() % 3 + 1).adjustItem(sku, Map.of("quantity", 1, "reason", "count"), sku);

        assertThat(isolatedNode.sendOnce("GET", path, null, REQUEST_TIMEOUT).getProblemCode())
                .isEqualTo("no_quorum");
        assertThat(isolatedNode
                        .getJson(path + "?consistency=stale")
                        .path("on_hand")
                        .asLong())
                .isEqualTo(100);

        chain.getLinks().healHub(leader.replica());
        assertThat(isolatedNode.getJson(path).path("on_hand").asLong()).isEqualTo(101);
    }

    @Test
    void exportProtectsFormulasAndAccountNumbers(TestChain chain, @TempDir Path outputDirectory) throws IOException {
        String sku = chain.createItem(5);
        chain.getHubs().putItem(sku, Map.of("name", "=SUM(A1)"));
        String account = chain.createAccount(70, 1);
        Path file = outputDirectory.resolve("export.csv");

        chain.runCommand("export", "products", file).requireSuccess();
        assertThat(Files.readString(file)).contains(sku + ",'=SUM(A1),each,5,0,0,");
        chain.runCommand("export", "accounts", file).requireSuccess();
        assertThat(Files.readString(file)).contains("'" + account + ",70,0,");
    }

    @Test
    void consoleFilesArePublicButItsDataNeedsAToken(TestChain chain) throws IOException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            ApiClient stranger = new ApiClient(http, chain.getHubs().api().getUrls(), "wrong");

            ApiResponse page = stranger.sendRequest("GET", "/", null);

            assertThat(page.getText()).contains("/console/main.js");
            assertThat(page.headers().firstValue("Content-Security-Policy"))
                    .get()
                    .asString()
                    .contains("default-src 'none'");
            assertThat(stranger.sendRequest("GET", "/console/main.js", null).status())
                    .isEqualTo(200);
            assertThat(stranger.sendRequest("GET", "/console/..%2Fopenapi.yaml", null)
                            .status())
                    .isEqualTo(404);
            assertThat(stranger.sendRequest("GET", "/v1/links", null).status()).isEqualTo(401);
        }
    }
}
