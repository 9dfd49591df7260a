package com.valmere.escrow.hub;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.ImportItems;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedHost;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 1 in mid-upgrade, and after an upgrade that made its replicas diverge. */
class MixedReleaseTest {
    private static final List<NodeId> NODES = NodeId.ofHub(1, 1).getGroupMembers();

    private final SimulatedHubs hubs = new SimulatedHubs(1, 1);
    private final Map<NodeId, Ledger> ledgers = new HashMap<>();
    private final List<LedgerCommand> appliedCommands = new ArrayList<>();
    private int initialVersion = FormatVersion.NONE;

    @Test
    void aRequestOfALaterVersionIsRefusedUntilEveryNodeSupportsIt() {
        startShard(FormatVersion.V1, List.of(FormatVersion.CURRENT, FormatVersion.CURRENT, FormatVersion.V1));
        for (String sku : List.of("milk", "tea", "salt", "rice")) {
            hubs.importProduct(sku, 10);
            hubs.send("POST", "/v1/imports/stock", "{'rows':[{'store':1,'sku':'" + sku + "','stock':1}]}");
        }

        assertThat(hubs.send("PUT", "/v1/settings", "{'found_limit':0}").status())
                .isEqualTo(503);
        assertThat(appliedCommands).anyMatch(LedgerCommand::hasImportItems).noneMatch(LedgerCommand::hasImportStock);

        startNode(NODES.getLast(), FormatVersion.CURRENT);
        hubs.simulator.runFor(5_000);

        assertThat(hubs.send("PUT", "/v1/settings", "{'found_limit':0}").getLong("found_limit"))
                .isZero();
    }

    @Test
    void aTrustedShardWithANodeOfVersion1ResumesWithoutANewCommand() throws IOException {
        trustShard();
        startShard(FormatVersion.V1, List.of(FormatVersion.CURRENT, FormatVersion.CURRENT, FormatVersion.V1));

        assertThat(hubs.send("PUT", "/v1/settings", "{'roaming_allowance_cap':7}")
                        .status())
                .isEqualTo(200);
        assertThat(appliedCommands).isNotEmpty().noneMatch(LedgerCommand::hasRecordRestore);
    }

    @ParameterizedTest
    @ValueSource(ints = {FormatVersion.V1, FormatVersion.V2})
    void anOlderBackupWaitsForAllNodesAndRecordsItsRestoreFirst(int backupVersion) throws IOException {
        trustShard();
        startShard(backupVersion, List.of(FormatVersion.CURRENT, FormatVersion.CURRENT));
        assertThat(hubs.send("PUT", "/v1/settings", "{'roaming_allowance_cap':7}")
                        .status())
                .isEqualTo(503);
        assertThat(appliedCommands).isEmpty();

        startNode(NODES.getLast(), FormatVersion.CURRENT);
        hubs.simulator.runFor(5_000);

        assertThat(appliedCommands.getFirst().hasRecordRestore()).isTrue();
        assertThat(appliedCommands.getFirst().getFormatVersion()).isEqualTo(FormatVersion.CURRENT);
        assertThat(hubs.send("PUT", "/v1/settings", "{'roaming_allowance_cap':7}")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void divergedReplicasFailTheAuditAndStopARepairBeforeItsFence() {
        NODES.forEach(node -> startNode(node, FormatVersion.CURRENT));
        hubs.simulator.runFor(5_000);
        hubs.send("PUT", "/v1/settings", "{'roaming_allowance_cap':7}");
        hubs.simulator.runFor(1_000);
        assertThat(hubs.send("PUT", "/v1/audits/before", "").body().findValues("error"))
                .allMatch(error -> error.isNull());

        Ledger ledger = ledgers.get(NODES.getLast());
        ledger.apply(
                ledger.getAppliedIndex(),
                LedgerCommand.newBuilder()
                        .setImportItems(ImportItems.newBuilder()
                                .addRows(ImportItems.Row.newBuilder().setSku("milk")))
                        .build());
        hubs.send("PUT", "/v1/settings", "{'roaming_allowance_cap':8}");

        assertThat(hubs.send("PUT", "/v1/audits/after", "")
                        .body()
                        .at("/hubs/0/error")
                        .asString())
                .contains("the replicas of shard 1 have diverged", "hub-3-1 has 0 merged entries");
        assertThat(hubs.send("GET", "/v1/stores/1/salvage-check", "").getText("code"))
                .isEqualTo("replicas_diverged");
    }

    private void trustShard() throws IOException {
        for (NodeId node : NODES) {
            hubs.simulator.getHost(node).crash();
            RestoreMarker.write(hubs.simulator.getHost(node).getDisk(), 1);
        }
    }

    /** Starts one node for each of {@code maxVersions}. */
    private void startShard(int stateVersion, List<Integer> maxVersions) {
        initialVersion = stateVersion;
        for (int i = 0; i < maxVersions.size(); i++) {
            startNode(NODES.get(i), maxVersions.get(i));
        }
        hubs.simulator.runFor(5_000);
    }

    private void startNode(NodeId node, int maxVersion) {
        SimulatedHost host = hubs.simulator.getHost(node);
        if (host.isRunning()) {
            host.crash();
        }
        NodeContext context = host.start();
        Replica.Factory factory = new Replica.Factory() {
            @Override
            @SuppressWarnings("unchecked")
            public <R> Replica<R> startReplica(StateMachine<R> machine) {
                ledgers.put(node, (Ledger) machine);
                return new RaftReplicaFactory(context, RaftSettings.SHARD)
                        .startReplica((StateMachine<R>) Proxy.newProxyInstance(
                                getClass().getClassLoader(),
                                new Class<?>[] {StateMachine.class},
                                createHandler((Ledger) machine, maxVersion)));
            }
        };
        HubNode.start(context, factory, new HubSettings(1, null, null, (_, _, _, _) -> new CompletableFuture<>()))
                .registerRoutes(host.getRoutes());
    }

    private InvocationHandler createHandler(Ledger ledger, int maxVersion) {
        return (_, method, arguments) -> {
            if (method.getName().equals("apply")) {
                appliedCommands.add(LedgerCommand.parseFrom((ByteString) arguments[1]));
            }
            Object result =
                    method.getName().equals("getMaxFormatVersion") ? maxVersion : method.invoke(ledger, arguments);
            if (initialVersion != FormatVersion.NONE && ledger.getFormatVersion() == FormatVersion.NONE) {
                ledger.apply(
                        0,
                        LedgerCommand.newBuilder()
                                .setFormatVersion(initialVersion)
                                .setTick(Tick.getDefaultInstance())
                                .build());
            }
            return result;
        };
    }
}
