package com.valmere.escrow.hub.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedHost;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A start, an election or a slow repository is not reported as a failure of the backup. */
class BackupStartTest extends BackupFixture {
    private static final String NEW_URL = "file:/new";

    @ParameterizedTest
    @ValueSource(longs = {2, 1_500, 4_000})
    void aNewLeaderReportsNoErrorWhileItOpensTheRepository(long delayMs) {
        startHubs(new SimulatedHubs(1, 1));
        repository.setDelayMs(delayMs);
        simulator.getHost(hubs.awaitLeader(shard)).losePower();
        hubs.awaitLeader(shard);

        waitForFirstUpload();
    }

    @Test
    void aNewChainIsEnabledFromItsFirstAnswer() throws IOException {
        hubs = new SimulatedHubs(1, 1);
        simulator = hubs.simulator;
        for (shard = 1; shard <= SimulatedHubs.SHARD_COUNT; shard++) {
            waitForFirstUpload();
            assertThat(hubs.repository.verifyShard(shard).lastIndex()).isPositive();
        }
    }

    @Test
    void theCheckOfASlowRepositoryOutlastsARequest() {
        startHubs(new SimulatedHubs(1, 1));
        repository.setDelayMs(15_000);

        assertThat(requestEnabling().getText("code")).isEqualTo("backup_check_running");
        assertThat(enableBackup().status()).isEqualTo(200);
        assertThat(readShardStatus().get("has_first_upload").asBoolean()).isFalse();
        waitForFirstUpload();
    }

    @Test
    void theCheckWaitsForANodeThatRestarts() {
        startHubs(new SimulatedHubs(1, 1));
        NodeId node = NodeId.ofHub(2, 2);
        simulator.getHost(node).losePower();
        simulator.schedule(12_000, () -> hubs.startNode(node));

        assertThat(enableBackup().status()).isEqualTo(200);
    }

    @Test
    void theCheckWaitsForAnElection() {
        startHubs(new SimulatedHubs(1, 1));
        for (int hub : new int[] {2, 3}) {
            SimulatedHost host = simulator.getHost(NodeId.ofHub(hub, 2));
            host.pause();
            simulator.schedule(8_000, host::resume);
        }

        assertThat(enableBackup().status()).isEqualTo(200);
    }

    @Test
    void theCheckNamesANodeThatStaysDown() {
        startHubs(new SimulatedHubs(1, 1));
        simulator.getHost(NodeId.ofHub(2, 2)).losePower();

        assertThat(enableBackup().getText("detail")).contains("at hub-2-2");
        assertThat(readShardStatus().get("url").asString()).isEqualTo(SimulatedRepository.URL);
    }

    @Test
    void theCheckOfAHungRepositoryEnds() {
        startHubs(new SimulatedHubs(1, 1));
        repository.setDelayMs(1_000_000);

        assertThat(enableBackup().getText("detail")).contains("did not answer within");
    }

    private SimulatedHubs.Response requestEnabling() {
        return hubs.send("PUT", "/v1/backup", "{'url':'" + NEW_URL + "'}");
    }

    /** Does what {@code escrow backup enable} does. */
    private SimulatedHubs.Response enableBackup() {
        SimulatedHubs.Response response;
        do {
            response = requestEnabling();
        } while (response.body().path("code").asString("").equals("backup_check_running"));
        return response;
    }

    private void waitForFirstUpload() {
        for (int pollCount = 0; pollCount < 2_000; pollCount++) {
            JsonNode status = readShardStatus();
            assertThat(status.get("error").isNull()).as("%s", status).isTrue();
            assertThat(status.get("is_enabled").asBoolean()).as("%s", status).isTrue();
            if (status.get("has_first_upload").asBoolean()) {
                return;
            }
            simulator.runFor(50);
        }
        throw new AssertionError("shard " + shard + " has no first upload: " + readShardStatus());
    }
}
