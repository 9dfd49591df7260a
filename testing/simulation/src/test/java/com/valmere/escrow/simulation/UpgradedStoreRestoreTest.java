package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The stores start at format version 1, and are upgraded after the backup of the hubs. */
class UpgradedStoreRestoreTest extends SalvageFixture {
    private boolean isUpgraded;

    @Override
    Replica.Factory createReplicaFactory(NodeContext context) {
        Replica.Factory factory = super.createReplicaFactory(context);
        if (isUpgraded || context.id().role() == NodeId.Role.HUB) {
            return factory;
        }
        return new Replica.Factory() {
            @Override
            @SuppressWarnings("unchecked")
            public <R> Replica<R> startReplica(StateMachine<R> store) {
                return factory.startReplica((StateMachine<R>) Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {StateMachine.class},
                        createVersion1Handler(store)));
            }
        };
    }

    /** After the second restore, the operations reach the history at new positions. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void repeatedStockImportIncludesTheOperationsOfVersion1Once(int restoreCount) throws IOException {
        List<Map<NodeId, SimulatedDisk>> backupCopies = Stream.generate(() -> createBackups(listHubNodes()))
                .limit(restoreCount)
                .toList();
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "apple", "quantity", 50))));
        postOperation(1, "/v1/sales", Map.of("lines", List.of(Map.of("sku", "bread", "quantity", 30))));
        isUpgraded = true;
        restartStore(1);
        assertThat(readBalanceAndUnlocated("apple")).containsExactly(9_050L, 9_050L);
        importStock();
        for (Map<NodeId, SimulatedDisk> backups : backupCopies) {
            restoreBackups(listHubNodes(), backups);
            simulator.runFor(2 * SETTLE_TIME_MS);

            salvage.recoverImportDependencies(STORES);
            importStock();
            restartStore(2);
            restartStore(3);
            salvage.restartStores(STORES, List.of());

            assertThat(readBalanceAndUnlocated("apple")).containsExactly(9_050L, 0L);
            assertThat(readBalanceAndUnlocated("bread")).containsExactly(8_970L, 0L);
            assertCleanAudit();
        }
    }

    @Test
    void storeAtVersion1KeepsSellingAfterASecondRestore() throws IOException {
        restoreAgainAfterResync(salvage);

        assertThatThrownBy(() -> salvage.restartStores(STORES, List.of()))
                .hasMessageContaining("the stores [1, 2, 3] may still have format version 1");
        client.await(createSale(1));

        upgradeAndResyncStores();
        assertRecovered(3);
    }

    @Test
    void saleBeforeAResyncAtVersion1SurvivesASecondRestore() throws IOException {
        restoreAgainAfterResync(salvage);

        upgradeAndResyncStores();

        assertRecovered(2);
    }

    @Test
    void upgradeLetsASealedStoreRestartAndReportsItsMissingSale() throws IOException {
        Salvage uncheckedSalvage = createSalvageWithoutVersionCheck();
        restoreAgainAfterResync(uncheckedSalvage);
        assertThatThrownBy(() -> uncheckedSalvage.restartStores(STORES, List.of()))
                .hasMessageContaining("store 1 did not connect");

        upgradeAndResyncStores();

        client.await(createSale(1));
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listArchivedSequences()).containsExactly(2L, 3L);
        assertThatThrownBy(salvage::requireVerifiedLogs).hasMessageContaining("the stores [1] have positions");
    }

    @Test
    void rolledBackStoreAtVersion1IsSalvagedAfterItsUpgrade() throws IOException {
        forkStore(() -> client.await(createSale(1)), () -> client.await(createSale(1)));
        assertThatThrownBy(() -> salvage.restartStores(STORES, List.of())).hasMessageContaining("format version 1");

        upgradeAndResyncStores();

        assertRecovered(2);
    }

    /** Restarts a store at format version 1, as the command of release 0.2.0 does. */
    private Salvage createSalvageWithoutVersionCheck() {
        SimulatedAccess access = new SimulatedAccess(simulator) {
            @Override
            public Response sendRequest(NodeId node, String method, String target, Object body, Duration timeout)
                    throws IOException {
                Response response = super.sendRequest(node, method, target, body, timeout);
                if (response.body().has("is_version1")) {
                    ((ObjectNode) response.body()).put("is_version1", false);
                }
                return response;
            }
        };
        return new Salvage(access, STEP_TIMEOUT, progressLines::add);
    }

    /** Store 1 sells once before the first restore, and once after a resync that may be refused. Both backups precede both sales. */
    private void restoreAgainAfterResync(Salvage firstResync) throws IOException {
        Map<NodeId, SimulatedDisk> firstBackups = createBackups(listHubNodes());
        Map<NodeId, SimulatedDisk> secondBackups = createBackups(listHubNodes());
        sellAndRestoreHubs(firstBackups);
        try {
            firstResync.restartStores(STORES, List.of());
        } catch (CommandException e) {
            assertThat(e).hasMessageContaining("format version 1");
        }
        sellAndRestoreHubs(secondBackups);
    }

    private void sellAndRestoreHubs(Map<NodeId, SimulatedDisk> backups) throws IOException {
        client.await(createSale(1));
        simulator.runFor(UPLOAD_TIME_MS);
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
    }

    private void upgradeAndResyncStores() {
        isUpgraded = true;
        STORES.forEach(this::restartStore);
        salvage.restartStores(STORES, List.of());
    }

    /** A new store would start at the current version, so each reset also applies a command of version 1. */
    private static InvocationHandler createVersion1Handler(StateMachine<?> store) {
        StoreCommand command = StoreCommand.newBuilder()
                .setFormatVersion(FormatVersion.V1)
                .setUpgrade(true)
                .build();
        return (_, method, arguments) -> switch (method.getName()) {
            case "getMaxFormatVersion" -> FormatVersion.V1;
            case "reset" -> {
                store.reset();
                yield store.apply(0, command.toByteString());
            }
            default -> method.invoke(store, arguments);
        };
    }

    private void restartStore(int store) {
        ApiClient.getStoreNodes(store).forEach(node -> simulator.getHost(node).crash());
        ApiClient.getStoreNodes(store).forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void importStock() {
        callHub(
                "POST",
                "/v1/imports/stock",
                Map.of(
                        "rows",
                        List.of(
                                Map.of("store", 1, "sku", "apple", "stock", 9_050),
                                Map.of("store", 1, "sku", "bread", "stock", 8_970))));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    private List<Long> readBalanceAndUnlocated(String sku) {
        JsonNode item = callHub("GET", "/v1/items/" + sku, null);
        return List.of(
                item.required("on_hand").asLong(), item.required("unlocated").asLong());
    }
}
