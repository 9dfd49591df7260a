package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.DedicatedChain;
import com.valmere.escrow.systemtests.harness.SalesLoad;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** The audit and the rebuild of a store, through the command line. */
@ExtendWith(ChainExtension.class)
class ArchiveTest {
    @Test
    void auditFindsAnAlteredSaleAndPassesOnceTheArchiveIsRefilled(TestChain chain) throws IOException {
        String sku = chain.createItem(1_000);
        Till till = chain.createTill(1);
        till.sellItem(sku, 5);
        chain.waitUntilMerged(1);
        List<NodeId> node = List.of(NodeId.ofHub(2, 1));
        Path archive = getDataDirectory(chain, node.getFirst()).resolve("archive");
        chain.getCluster().stopNodes(node);
        try (Stream<Path> files = Files.walk(archive)) {
            for (Path file : files.filter(path -> path.toString().matches(".*[.](block|journal)"))
                    .toList()) {
                doubleQuantities(file, till.getName());
            }
        }
        chain.getCluster().startAll();

        CommandResult result = chain.runCommand("audit");

        chain.getCluster().stopNodes(node);
        TestChain.deleteDirectory(archive);
        chain.getCluster().startAll();
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output())
                .contains("hub 2: item " + sku + ": balance is 995 in the ledger, and 990 by the history")
                .doesNotContain("hub 1:", "hub 3:");
        String ampleSku = chain.createItem(10_000_000);
        // Store 1 moves the ledger, but may be comparable between two sales. The cut keeps store 2 ahead of the hubs.
        chain.waitUntilMerged(2);
        chain.getLinks().cutStores(List.of(2));
        try (SalesLoad load = new SalesLoad(List.of(chain.createTill(1), chain.createTill(2)), ampleSku)) {
            load.waitForProgress();
            assertThat(chain.runCommand("audit").requireSuccess())
                    .contains("store-2-1: selling")
                    .doesNotContain("store-3-1");
        }
    }

    @Test
    @DedicatedChain
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    void unreadableTruncatedEntriesFailTheAuditAndTheRetirementUntilASalvage(TestChain chain) throws IOException {
        Files.writeString(getDataDirectory(chain, NodeId.ofStore(1, 2)).resolve("raft-truncated/1-2-3.entries"), "?");

        assertThat(List.of(
                        chain.runCommand("audit"),
                        chain.runCommand("store", "retire", "--store", 1),
                        chain.runCommand("store", "salvage")))
                .allSatisfy(result -> {
                    assertThat(result.exitCode()).isEqualTo(1);
                    assertThat(result.output() + result.errorOutput()).contains("store-1-2");
                });

        chain.runCommand("store", "salvage", "--store", 1, "--reject-unreadable")
                .requireSuccess();
        chain.runCommand("audit", "--strict").requireSuccess();
        chain.runCommand("store", "retire", "--store", 1).requireSuccess();
    }

    @Test
    @DedicatedChain
    void rebuildsAStoreThatLostAllItsDisks(TestChain chain) throws IOException {
        String sku = chain.createItem(900);
        Till till = chain.createTill(1);
        Map<String, Object> firstSale = till.createBody(Map.of("lines", List.of(Till.createLine(sku, 7))));
        long firstPosition = till.getApi()
                .sendRequest("POST", "/v1/sales", firstSale)
                .requireSuccess()
                .required("position")
                .asLong();
        chain.waitUntilMerged(1);
        assertThat(chain.runCommand("store", "rebuild", "--store", 1).exitCode())
                .isEqualTo(1);
        List<NodeId> nodes = NodeId.ofStore(1, 1).getGroupMembers();
        chain.getCluster().killNodes(nodes);
        CommandResult audit = chain.runCommand("audit", "--timeout-s", 0);
        assertThat(audit.exitCode()).isEqualTo(1);
        assertThat(audit.output()).contains("Logs not examined", "store-1-3").doesNotContain("Audit passed");
        assertThat(chain.runCommand("store", "rebuild", "--store", 1).exitCode())
                .isEqualTo(1);
        nodes.forEach(node -> TestChain.deleteDirectory(getDataDirectory(chain, node)));

        chain.runCommand("store", "rebuild", "--store", 1).requireSuccess();

        ApiResponse retry = till.getApi().sendRequest("POST", "/v1/sales", firstSale);
        assertThat(retry.getProblemCode()).isEqualTo("identity_expired");
        JsonNode secondSale = till.postSale(sku, 893).requireSuccess();
        assertThat(secondSale.required("position").asLong()).isGreaterThan(firstPosition);
        assertThat(till.postSale(sku, 1).getProblemCode()).isEqualTo("insufficient_stock");
        chain.waitUntilMerged(1);
        for (int hub : TestChain.HUBS) {
            assertThat(chain.getHub(hub)
                            .streamOperations(1)
                            .map(sale -> sale.at("/lines/0/quantity").asInt()))
                    .containsExactly(7, 893);
        }
        waitUntilAsserted(() -> assertThat(chain.getHubs().streamList("/v1/discrepancies", "discrepancies"))
                .singleElement()
                .satisfies(gap ->
                        assertThat(gap.required("archived_position").asLong()).isEqualTo(firstPosition)));
        chain.assertCleanAudit();
    }

    /** A restore from a backup that precedes a retirement leaves the same state: only the deployment lacks the store. */
    @Test
    @DedicatedChain
    void retirementThatTheHubsLackFailsTheAuditAndTheSalvageUntilItIsRepeated(TestChain chain) throws IOException {
        String sku = chain.createItem(900);
        chain.partitionStore(1);
        chain.createTill(1).sellItem(sku, 7);
        chain.getCluster().stopNodes(NodeId.ofStore(1, 1).getGroupMembers());
        chain.getCluster().getDirectory().removeStore(1, false);

        assertThat(List.of(chain.runCommand("audit"), chain.runCommand("store", "salvage")))
                .allSatisfy(result -> {
                    assertThat(result.exitCode()).isEqualTo(1);
                    assertThat(result.output()).contains("store 1 was retired after the hubs' backup");
                });

        chain.runCommand("store", "retire", "--store", 1, "--lost").requireSuccess();
        assertThat(chain.getHubs().getItem(sku).sold()).isEqualTo(7);
        chain.assertCleanAudit();
    }

    private static Path getDataDirectory(TestChain chain, NodeId node) {
        return chain.getCluster()
                .getDirectory()
                .getDataDirectory(chain.getClient().getDeployment().getNode(node));
    }

    /** Rewrites the sales of {@code till} in a block file or a journal segment, with valid checksums. */
    private static void doubleQuantities(Path file, String till) throws IOException {
        ByteString output = ByteString.EMPTY;
        for (ByteString rest = ByteString.copyFrom(Files.readAllBytes(file)); !rest.isEmpty(); ) {
            Block block = Block.parse(rest);
            BlockEncoder encoder = new BlockEncoder(block.getStore(), block.getAfterPosition());
            new BlockDecoder(block)
                    .forEachRemaining(recorded -> encoder.add(
                            recorded.request().identity().till().equals(till) ? doubleQuantity(recorded) : recorded));
            output = output.concat(encoder.finish(block.getLastPosition()).getBytes());
            rest = rest.substring(block.getBytes().size());
        }
        Files.write(file, output.toByteArray());
    }

    private static RecordedOperation doubleQuantity(RecordedOperation recorded) {
        Line line = ((Operation.Sale) recorded.request().operation()).lines().getFirst();
        Operation sale = new Operation.Sale(
                List.of(new Line(line.itemKey(), 2 * line.quantity(), line.unitPrice())),
                Operation.NO_ACCOUNT,
                0,
                0,
                null);
        TillRequest request = new TillRequest(recorded.request().identity(), sale, null, null);
        return new RecordedOperation(recorded.position(), recorded.recordedAtMs(), recorded.mode(), request, null);
    }
}
