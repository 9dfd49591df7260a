package com.valmere.escrow.hub;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.ImportItems;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Shard 1 after a bug has made its replicas diverge. */
class ReplicaDivergenceTest {
    private static final List<NodeId> NODES = NodeId.ofHub(1, 1).getGroupMembers();

    private final SimulatedHubs hubs = new SimulatedHubs(1, 1);
    private final Map<NodeId, Ledger> ledgers = new HashMap<>();

    @Test
    void divergedReplicasFailTheAuditAndStopARepairBeforeItsFence() {
        NODES.forEach(this::startNode);
        hubs.simulator.runFor(5_000);
        // With a backup, the import below would only be staged.
        hubs.send("DELETE", "/v1/backup", "");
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
        assertThat(hubs.send("GET", "/internal/stores/1/salvage-check", "").getText("code"))
                .isEqualTo("replicas_diverged");
    }

    private void startNode(NodeId node) {
        SimulatedHost host = hubs.simulator.getHost(node);
        host.crash();
        NodeContext context = host.start();
        Replica.Factory factory = new Replica.Factory() {
            @Override
            public <R> Replica<R> startReplica(StateMachine<R> machine) {
                ledgers.put(node, (Ledger) machine);
                return new RaftReplicaFactory(context, RaftSettings.SHARD).startReplica(machine);
            }
        };
        HubSettings settings = new HubSettings(
                1, null, null, (_, _, _, _) -> new CompletableFuture<>(), hubs.repository.getSettings());
        HubNode.start(context, factory, settings).registerRoutes(host.getRoutes());
    }
}
