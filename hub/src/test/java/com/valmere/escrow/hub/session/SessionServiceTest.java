package com.valmere.escrow.hub.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnknownFieldSet;
import com.valmere.escrow.hub.ScriptedStore;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.BalanceRequest;
import com.valmere.escrow.protocol.wire.BalanceResponse;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.simulator.Simulator;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionServiceTest {
    private final SimulatedHubs hubs = new SimulatedHubs(1, 3);
    private final Simulator simulator = hubs.simulator;
    private final List<ScriptedStore> stores = ScriptedStore.connectStores(simulator, 3);
    private final ScriptedStore store = stores.getFirst();

    @Test
    void renewsIdleSessionsWithoutARaftCommand() {
        // The shard confirms the backup of the stores' first reports with a command.
        simulator.runFor(3_000);
        NodeId leader = hubs.awaitLeader(1);
        long ledgerIndex = hubs.send(leader, "GET", "/v1/status", "").getLong("ledger_index");

        simulator.runFor(20_000);

        assertThat(hubs.send(leader, "GET", "/v1/status", "").getLong("ledger_index"))
                .isEqualTo(ledgerIndex);
        assertThat(simulator.getTimeMs() - store.getSession(1).lastRenewalAtMs).isLessThan(600);
        assertThat(getMode()).isEqualTo("connected");
    }

    /** The nesting is the deepest that the gateway can parse, and the shard's batch wraps it once more. */
    @Test
    void mergesAReportWithoutItsUnknownFields() {
        UnknownFieldSet nested = UnknownFieldSet.getDefaultInstance();
        for (int depth = 0; depth < 99; depth++) {
            nested = UnknownFieldSet.newBuilder()
                    .addField(
                            999,
                            UnknownFieldSet.Field.newBuilder().addGroup(nested).build())
                    .build();
        }
        UnknownFieldSet unknownFields = nested;

        store.getSession(1)
                .reportFields(report -> report.addSupplierCharges(SupplierCharge.getDefaultInstance())
                        .setUnknownFields(unknownFields));

        simulator.runUntil(store.getSession(1)::isMerged, 2_000);
        assertThat(hubs.get("/v1/summary").getLong("pending_action_count")).isOne();
    }

    @Test
    void dropsAHedgeWhoseOriginalIsBeingCommitted() {
        hubs.importProduct("milk", 0);
        ScriptedStore.Session session = store.getSession("milk");
        Report.Builder report = Report.newBuilder()
                .setStore(1)
                .setShard(session.shard)
                .setEpoch(session.epoch)
                .setFormatVersion(FormatVersion.CURRENT)
                .setSendTimeMs(-1);
        report.addBorrowsBuilder()
                .setKey(Keys.ofItem(0, session.shard, SimulatedHubs.SHARD_COUNT))
                .setQuantity(1);

        store.send(report.build());
        store.send(report.setIsHedge(true).build());
        simulator.runFor(400);

        assertThat(session.replies)
                .filteredOn(reply -> reply.getRenewalTimeMs() == -1)
                .hasSize(1);
    }

    @Test
    void expiresASilentStoreAndAllowsReclaimAfterTheDelay() {
        simulator.getNetwork().isolate(store.id::equals);

        simulator.runFor(4_000);
        assertThat(getMode()).isEqualTo("connected");
        simulator.runFor(2_000);
        assertThat(getMode()).isEqualTo("partitioned");
        simulator.runFor(8_000);
        assertThat(isReclaimable()).isFalse();
        simulator.runFor(2_000);
        assertThat(isReclaimable()).isTrue();
    }

    @Test
    void expiresAStoreThatReportsButAppliesNoDirective() {
        hubs.importProduct("milk", 900);
        store.appliesDirectives = false;

        stores.get(1).borrow("milk", 900);
        simulator.runFor(6_000);

        assertThat(store.getSession("milk").getMode()).isEqualTo(SessionMode.SESSION_MODE_PARTITIONED);
        assertThat(stores.get(1).isConnected()).isTrue();
    }

    @Test
    void pushesRecallsAndGrantsWithoutWaitingForTheNextReport() {
        hubs.importProduct("milk", 900);

        store.borrow("milk", 900);

        simulator.runUntil(() -> store.getSlice("milk") == 900, 350);
    }

    @Test
    void resendsALostDirective() {
        hubs.importProduct("milk", 900);
        long quantity = store.getSlice("milk") + 1;
        SimulatedNetwork.Cut cut = simulator.getNetwork().cutOneWay((_, recipient) -> recipient.equals(store.id));
        store.borrow("milk", quantity);
        simulator.runFor(300);
        cut.heal();

        simulator.runUntil(() -> store.getSlice("milk") >= quantity, 1_000);
    }

    @Test
    void followsAStoreToAnotherGateway() {
        simulator.getHost(store.getGateway()).crash();
        stores.forEach(each -> each.gatewayHub = 2);
        simulator.runFor(4_000);

        hubs.importProduct("milk", 900);

        assertThat(store.getSlice("milk")).isPositive();
        assertThat(hubs.get("/v1/links").body().at("/links/0/gateway_hub").asInt())
                .isEqualTo(2);
    }

    @Test
    void newLeaderKeepsSessionsAndMergesEachReportOnce() {
        hubs.importProduct("milk", 9_000);
        NodeId leader = hubs.awaitLeader(store.getSession("milk").shard);
        stores.forEach(each -> each.gatewayHub = leader.replica() % 3 + 1);
        simulator.runFor(1_000);

        store.sell("milk", 7);
        simulator.runFor(45);
        simulator.getHost(leader).losePower();
        simulator.runFor(20_000);

        assertThat(hubs.get("/v1/items/milk").getLong("sold")).isEqualTo(7);
        assertThat(stores).allMatch(ScriptedStore::isConnected);
    }

    @Test
    void leaderWithoutAQuorumRenewsNoLease() {
        NodeId leader = hubs.awaitLeader(1);
        store.gatewayHub = leader.replica();
        simulator.runFor(1_000);

        simulator.getNetwork().isolate(id -> id.equals(leader) || id.equals(store.id));
        long cutAtMs = simulator.getTimeMs();
        simulator.runFor(5_000);

        assertThat(store.getSession(1).lastRenewalAtMs).isLessThan(cutAtMs + 50);
    }

    @Test
    void gatewayDropsAReportInAnotherStoresName() {
        store.send(Report.newBuilder().setStore(2).setShard(1).setEpoch(9).build());
        store.send(Report.newBuilder()
                .setStore(1)
                .setShard(SimulatedHubs.SHARD_COUNT + 1)
                .build());
        simulator.runFor(1_000);

        assertThat(hubs.get("/v1/stores/2").getLong("epoch")).isEqualTo(1);
    }

    @Test
    void reportFromAFencedEpochNeitherMergesNorKeepsTheSessionAlive() {
        hubs.importProduct("milk", 900);
        store.beginNewEpoch();
        simulator.runFor(2_000);

        store.getSession("milk").epoch = 1;
        store.sell("milk", 1);
        simulator.runFor(6_000);

        assertThat(hubs.get("/v1/items/milk").getLong("sold")).isZero();
        assertThat(getMode()).isEqualTo("partitioned");
    }

    @Test
    void malformedReportGetsNoRenewal() {
        KeySumsBuilder sums = new KeySumsBuilder();
        sums.addSpent(Keys.ofItem(77, 1, SimulatedHubs.SHARD_COUNT), 1);
        store.send(Report.newBuilder()
                .setStore(1)
                .setShard(1)
                .setEpoch(1)
                .setEndPosition(1)
                .setAppliedDirective(store.getSession(1).appliedDirective)
                .setSums(sums.build())
                .setSendTimeMs(-1)
                .build());
        simulator.runFor(1_000);

        assertThat(store.getSession(1).replies).noneMatch(reply -> reply.getRenewalTimeMs() == -1);
    }

    @Test
    void gatewayReadsBalances() {
        hubs.send("POST", "/v1/imports/accounts", "{'rows':[{'account':'42','points':100}]}");
        Rpc<BalanceRequest, BalanceResponse> rpc =
                new Rpc<>(store.getContext(), Channel.BALANCE, BalanceRequest.parser(), BalanceResponse.parser());

        assertThat(readBalance(rpc, "42").getBalance()).isEqualTo(100);
        assertThat(readBalance(rpc, "042").getExists()).isFalse();
    }

    private BalanceResponse readBalance(Rpc<BalanceRequest, BalanceResponse> rpc, String account) {
        BalanceRequest request =
                BalanceRequest.newBuilder().setKey(Keys.ofAccount(account)).build();
        return simulator.await(rpc.call(store.getGateway(), request, 1_000));
    }

    @Test
    void givesNoLeaseToAStoreOfFormatVersion2() {
        store.formatVersion = FormatVersion.V2;
        simulator.runFor(1_000);
        List<Reply> replies = store.getSession(1).replies;
        replies.clear();

        simulator.runFor(10_000);

        assertThat(replies).isNotEmpty().noneMatch(Reply::hasRenewalTimeMs);
        assertThat(getMode()).isEqualTo("partitioned");
    }

    private String getMode() {
        return hubs.get("/v1/stores/1").getText("mode");
    }

    private boolean isReclaimable() {
        return hubs.get("/v1/stores/1").body().required("is_reclaimable").asBoolean();
    }
}
