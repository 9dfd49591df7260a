package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.CommandResult.runEscrow;
import static com.valmere.escrow.systemtests.harness.CommandResult.runProcess;
import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.Distribution;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@ExtendWith(ChainExtension.class)
class ClusterCommandTest {
    @Test
    void statusListsEveryNodeAndToken(TestChain chain) {
        JsonNode status = chain.runCommand("cluster", "status", "--json").parseJson();
        assertThat(status.path("admin_token").asString())
                .isEqualTo(chain.getClient().getAdminToken());
        assertThat(status.path("till_tokens").propertyNames()).containsExactly("1", "2", "3");
        assertThat(status.path("nodes")).hasSize(15).allSatisfy(node -> {
            assertThat(ProcessHandle.of(node.required("pid").asLong())).isPresent();
            assertThat(Path.of(node.required("data_directory").asString()))
                    .isNotEmptyDirectory()
                    .startsWith(chain.getDirectory());
            assertThat(node.required("url").asString()).startsWith("http://127.0.0.1:");
        });
        assertThat(getNodeStatus(chain, "store-2-3").propertyNames())
                .contains("role", "store")
                .doesNotContain("hub");
        assertThat(getNodeStatus(chain, "hub-3-2").toString()).contains("\"role\":\"hub\",\"hub\":3,\"shard\":2");
        waitUntilAsserted(() -> assertThat(chain.runCommand("cluster", "status", "--json")
                        .parseJson()
                        .path("nodes"))
                .filteredOn(node -> node.required("is_leader").asBoolean())
                .hasSize(5));
    }

    /** The commands are processes whose pipes are read to their end, so a node that inherited one hangs this test. */
    @Test
    void concurrentStartsAfterAKillAndALostDiskRunOneNode(TestChain chain, @TempDir Path linkDirectory)
            throws IOException {
        String sku = chain.createItem(1_000);
        Till till = chain.createTill(3);
        long position = till.postSale(sku, 1).requireSuccess().path("position").asLong();
        NodeId node = NodeId.ofStore(3, 2);
        JsonNode before = getNodeStatus(chain, node.toString());
        ProcessHandle.of(before.path("pid").asLong()).orElseThrow().destroyForcibly();
        waitUntilAsserted(() -> assertThat(
                        getNodeStatus(chain, node.toString()).path("pid").isNull())
                .isTrue());
        TestChain.deleteDirectory(Path.of(before.path("data_directory").asString()));

        Path symbolicLink = Files.createSymbolicLink(linkDirectory.resolve("chain"), chain.getDirectory());
        List<ProcessBuilder> starts = new ArrayList<>();
        for (Path directory : List.of(chain.getDirectory(), symbolicLink)) {
            starts.add(Distribution.buildCommand("cluster", "start", "--dir", directory, node));
        }
        ParallelTasks.runAll(starts, starts.size(), start -> runProcess(start).requireSuccess());
        Files.delete(symbolicLink);

        long pid = getNodeStatus(chain, node.toString()).required("pid").asLong();
        waitUntilAsserted(() -> assertThat(chain.getClient()
                        .createNodeClient(node)
                        .getJson("/v1/status")
                        .path("position")
                        .asLong())
                .isGreaterThanOrEqualTo(position));
        chain.runCommand("cluster", "start", node).requireSuccess();
        assertThat(getNodeStatus(chain, node.toString()).path("pid").asLong()).isEqualTo(pid);
    }

    @Test
    void aStoreUsesAnotherHubWhileItsOwnIsCut(TestChain chain) {
        String sku = chain.createItem(1_000);
        chain.runCommand("cluster", "cut", "--hub", 1).requireSuccess();
        assertThat(chain.runCommand("cluster", "status").requireSuccess()).contains("cut: [hub-1] from all");
        chain.createTill(1).sellItem(sku, 2);
        waitUntilAsserted(() -> assertThat(chain.getHub(2).getItem(sku).sold()).isEqualTo(2));

        chain.runCommand("cluster", "heal", "--hub", 1).requireSuccess();
        assertThat(chain.getHub(1).getItem(sku).sold()).isEqualTo(2);
    }

    @Test
    void anImportIsAllOrNothingAndSafeToRepeat(TestChain chain, @TempDir Path directory) throws IOException {
        String sku = TestChain.createUniqueNumber() + "0";
        String validRows = "sku,name,unit,stock\n" + sku + ",Pen,each,600\n";
        Path file = Files.writeString(directory.resolve("products.csv"), validRows + "4.00638E+12,Ink,each,5\n");
        assertThat(chain.runCommand("import", "products", file).requireFailure(1))
                .contains("line 3, column sku, value \"4.00638E+12\"", "scientific notation");
        Files.writeString(file, validRows);
        chain.runCommand("import", "products", "--dry-run", file).requireSuccess();
        assertThat(chain.getHubs()
                        .api()
                        .sendRequest("GET", "/v1/items/" + sku, null)
                        .status())
                .isEqualTo(404);

        assertThat(chain.runCommand("import", "products", file).requireSuccess())
                .contains("Imported 1 row");
        assertThat(chain.createTill(2).getSlice("000000" + sku)).isPositive();

        Object url = chain.getHub(3).api().getUrls().getFirst();
        assertThat(runEscrow("import", "products", "--url", url, "--token", "wrong", file)
                        .requireFailure(1))
                .contains("rejected the token");
        JsonNode repeated = runEscrow(
                        "import",
                        "products",
                        "--url",
                        url,
                        "--token",
                        chain.getClient().getAdminToken(),
                        "--json",
                        file)
                .parseJson();
        assertThat(repeated.path("skipped_count").asInt()).isOne();
        assertThat(chain.getHubs().getItem(sku).onHand()).isEqualTo(600);
    }

    @Test
    void accountsAndDemandReachTheStores(TestChain chain, @TempDir Path directory) throws IOException {
        String account = TestChain.createUniqueNumber();
        Path accounts =
                Files.writeString(directory.resolve("a.csv"), "account,points,home_store\n" + account + ",800,2\n");
        Path unknownStore = Files.writeString(directory.resolve("u.csv"), "account,points,home_store\n1,1,99\n");
        assertThat(chain.runCommand("import", "accounts", "--dry-run", unknownStore)
                        .requireFailure(1))
                .contains("column home_store");
        chain.runCommand("import", "accounts", "--dry-run", accounts).requireSuccess();
        assertThat(chain.runCommand("import", "accounts", accounts).requireSuccess())
                .contains("Imported 1 row");
        chain.runCommand("import", "accounts", accounts).requireSuccess();
        assertThat(chain.getHubs().getAccount(account).balance()).isEqualTo(800);
        for (int store = 1; store <= TestChain.SHARED_STORE_COUNT; store++) {
            JsonNode view = chain.createTill(store).getApi().getJson("/v1/accounts/" + account);
            assertThat(view.path("slice").asLong())
                    .as("%s at store %d", view, store)
                    .isPositive();
        }

        String sku = chain.createItem(30_000);
        Path demand = Files.writeString(
                directory.resolve("d.csv"),
                "store,sku,units_per_day\n1,%1$s,40000\n2,%1$s,1\n2,unknown,1\n".formatted(sku));
        assertThat(chain.runCommand("import", "demand", demand).requireSuccess())
                .contains("Imported 2 rows", "Skipped 1 row");
        assertThat(chain.createTill(1).getSlice(sku))
                .isGreaterThan(chain.createTill(2).getSlice(sku));
    }

    private static JsonNode getNodeStatus(TestChain chain, String id) {
        return chain.runCommand("cluster", "status", "--json")
                .parseJson()
                .path("nodes")
                .valueStream()
                .filter(node -> node.path("id").asString().equals(id))
                .findFirst()
                .orElseThrow();
    }
}
