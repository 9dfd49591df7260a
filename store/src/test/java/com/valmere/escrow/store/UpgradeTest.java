package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.KeySum;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A store acts as version 1 until every shard supports version 2, and never returns to it. */
class UpgradeTest {
    private static final Map<String, Object> MILK = StoreFixture.createBasket("milk", 10);

    private final StoreFixture store = new StoreFixture(1, StoreSettings.SMALL, FormatVersion.V1);
    private final long milk = store.addItem("milk", 0);

    @Test
    void anIdleStoreUpgradesOnceEveryShardHasDoneSo() {
        store.hubs.shards.getFirst().formatVersion = FormatVersion.CURRENT;
        store.simulator.runFor(2_000);
        Map<String, Object> count = store.createBody(MILK);
        assertThat(store.post("/v1/counts", count).getSummary()).isEqualTo("upgrade_incomplete");
        assertThat(store.hubs.shards.getFirst().acceptedReports.getLast().getFormatVersion())
                .isZero();

        store.hubs.shards.getLast().formatVersion = FormatVersion.CURRENT;
        store.simulator.runFor(2_000);

        assertThat(store.hubs.shards.getFirst().acceptedReports.getLast().getFormatVersion())
                .isEqualTo(FormatVersion.CURRENT);
        assertThat(store.post("/v1/counts", count).status()).isEqualTo(201);
    }

    @Test
    void aStoreRisesOnlyToTheVersionOfItsOldestShard() {
        store.hubs.setFormatVersion(FormatVersion.V3);
        store.hubs.shards.getLast().formatVersion = FormatVersion.V2;
        store.simulator.runFor(4_000);
        assertThat(store.getState(store.getLeader()).getFormatVersion()).isEqualTo(FormatVersion.V2);
        assertThat(store.get("/v1/status").getMode()).isEqualTo("connected");

        store.hubs.setFormatVersion(FormatVersion.V3);
        store.simulator.runFor(4_000);

        assertThat(store.getState(store.getLeader()).getFormatVersion()).isEqualTo(FormatVersion.V3);
    }

    @Test
    void aStoreWaitsForANodeWhoseVersionItsLeaderHasNotHeard() {
        StoreFixture.MEMBERS.forEach(member -> store.getHost(member).crash());
        StoreFixture.MEMBERS.subList(0, 2).forEach(store::startNode);
        store.hubs.setFormatVersion(FormatVersion.CURRENT);
        store.simulator.runFor(10_000);
        assertThat(store.postOperation("/v1/counts", MILK).getSummary()).isEqualTo("upgrade_incomplete");

        store.startNode(StoreFixture.MEMBERS.getLast());
        store.simulator.runFor(10_000);

        assertThat(store.postOperation("/v1/counts", MILK).status()).isEqualTo(201);
    }

    @Test
    void unmergedEventsOfVersion1KeepTheirEffects() {
        store.partitionStore();
        store.postOperation("/v1/deliveries", MILK);
        store.sellItem("milk", 4);
        assertThat(store.postOperation("/v1/deliveries", StoreFixture.createBasket("tea", 1))
                        .getSummary())
                .isEqualTo("unknown_item");

        store.hubs.setFormatVersion(FormatVersion.CURRENT);
        store.reconnectStore();

        KeySum totals = store.getMergedTotals(milk);
        assertThat(store.getState(store.getLeader()).isUpgraded()).isTrue();
        assertThat(List.of(totals.retained, totals.spent, totals.standbyChange, totals.stockChange))
                .containsExactly(10L, 4L, 0L, 0L);
        assertThat(store.getSlice("milk")).isEqualTo(6);
    }

    @Test
    void aStoreThatRestartsInACutRecordsAtVersion3() {
        store.partitionStore();
        StoreFixture.MEMBERS.forEach(member -> store.getHost(member).crash());
        StoreFixture.MEMBERS.forEach(store::startNode);
        store.simulator.runFor(10_000);

        store.postOperation("/v1/deliveries", MILK);

        assertThat(store.getState(store.getLeader()).getFormatVersion()).isEqualTo(FormatVersion.V3);
    }

    @Test
    void anUpgradedStoreIsPartitionedFromAShardOfVersion1() {
        store.hubs.setFormatVersion(FormatVersion.CURRENT);
        store.simulator.runFor(2_000);

        store.hubs.setFormatVersion(FormatVersion.V1);
        store.simulator.runFor(10_000);

        assertThat(store.get("/v1/status").getMode()).isEqualTo("partitioned");
    }
}
