package com.valmere.escrow.hub.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ScriptedStore;
import com.valmere.escrow.hub.SimulatedHubs;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store reports that the shard has acknowledged a position which the shard lacks. */
class LostReportsTest extends BackupFixture {
    private ScriptedStore store;

    @BeforeEach
    void startChain() {
        startHubs(new SimulatedHubs(1, 1));
        store = ScriptedStore.connectStores(simulator, 1).getFirst();
        // The leaders move to their preferred hubs.
        simulator.runFor(120_000);
    }

    @Test
    void aStoreCausesOneIncarnationInTenMinutes() {
        reportRollback();
        long firstIncarnation = readIncarnation();
        reportRollback();

        assertThat(readIncarnation()).isPositive().isEqualTo(firstIncarnation);
        simulator.runFor(600_000);
        assertThat(readIncarnation()).isGreaterThan(firstIncarnation);
        assertThat(readShardStatus().get("awaits_finish_restore").asBoolean()).isFalse();
    }

    @Test
    void theIncarnationWaitsForTheRepository() {
        stopRepository();
        reportRollback();
        assertThat(readIncarnation()).isZero();

        repository.setDown(false);
        simulator.runFor(5_000);

        assertThat(readIncarnation()).isPositive();
    }

    @Test
    void anotherRepositoryCannotProveThatNoOutputWasLost() {
        stopRepository();
        reportRollback();

        assertThat(hubs.send("PUT", "/v1/backup", "{'url':'file:/new'}").status())
                .isEqualTo(200);
        simulator.runFor(5_000);

        assertThat(readIncarnation()).isZero();
        assertThat(readLeaderGauge("escrow_hub_rollback_detected")).isOne();
    }

    /** Returns once the leader has noticed. */
    private void stopRepository() {
        repository.setDown(true);
        simulator.runFor(15_000);
    }

    private void reportRollback() {
        long incarnation = readIncarnation();
        store.getSession(shard)
                .reportFields(report -> report.setIncarnation(incarnation).setAcknowledgedPosition(1_000));
        simulator.runFor(5_000);
    }

    private long readIncarnation() {
        return readShardStatus().get("incarnation").asLong();
    }
}
