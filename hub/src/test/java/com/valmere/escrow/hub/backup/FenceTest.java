package com.valmere.escrow.hub.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Hubs that lack an entry of their repository stop themselves, and never write to it. */
class FenceTest extends BackupFixture {
    @BeforeEach
    void startChain() {
        startHubs(new SimulatedHubs(1, 1));
        adjustItem(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revertedHubsAreSuperseded(boolean hasMarker) throws IOException {
        Map<NodeId, SimulatedDisk> copies = copyDisks();
        adjustItem(3);
        simulator.runFor(10_000);
        List<String> keys = listKeys("log");

        startFromCopies(copies, hasMarker);

        assertSuperseded();
        assertThat(listKeys("log")).isEqualTo(keys);
        assertRestoreKeepsAdjustments();
    }

    @Test
    void revertedHubsAreSupersededAlthoughTheirLogHasGrownPastTheRepository() throws IOException {
        Map<NodeId, SimulatedDisk> copies = copyDisks();
        adjustItem(1);
        repository.setDown(true);
        startFromCopies(copies, false);
        for (int i = 0; i < 20; i++) {
            assertThat(tryAdjustItem()).isEqualTo(503);
        }
        adjustmentCount -= 20;

        repository.setDown(false);
        simulator.runFor(2_000);

        assertSuperseded();
        assertRestoreKeepsAdjustments();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revertedHubsAnswerNoReadBeforeTheFence(boolean readsAvailability) throws IOException {
        Map<NodeId, SimulatedDisk> copies = copyDisks();
        adjustItem(1);
        repository.setDelayMs(800);
        List<CompletableFuture<HttpResponse>> reads = new ArrayList<>();
        for (int delayMs = 1_050; delayMs < 10_000; delayMs += 50) {
            simulator.schedule(
                    delayMs,
                    () -> reads.add(
                            readsAvailability
                                    ? hubs.sendAsync(
                                            NODES.getFirst(), "POST", "/v1/availability", "{'skus':['" + SKU + "']}")
                                    : hubs.sendAsync(NODES.getFirst(), "GET", "/v1/items/" + SKU, "")));
        }

        startFromCopies(copies, false);

        assertThat(reads).map(read -> simulator.await(read).status()).containsOnly(503);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hubsFromBeforeTheEndOfTheLogAreSuperseded(boolean isReplaced) throws IOException {
        repository.setDown(true);
        simulator.runFor(7_000);
        Map<NodeId, SimulatedDisk> copies = copyDisks();
        assertThat(hubs.send("DELETE", "/v1/backup", "").status()).isEqualTo(200);
        adjustItem(1);
        repository.setDown(false);
        if (isReplaced) {
            assertThat(hubs.send("PUT", "/v1/backup", "{'url':'file:/new'}").status())
                    .isEqualTo(200);
        }
        simulator.runFor(5_000);

        startFromCopies(copies, false);

        assertSuperseded();
    }

    /** @param hasReplicatedUrl whether the old disks name their repository, so that only node.json names the new one */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hubsFromBeforeAChangeAreSupersededByTheNewRepository(boolean hasReplicatedUrl) throws IOException {
        SimulatedRepository oldRepository = repository;
        if (hasReplicatedUrl) {
            oldRepository = enableRepository("file:/old");
            adjustItem(1);
        }
        oldRepository.setDown(true);
        simulator.runFor(7_000);
        Map<NodeId, SimulatedDisk> copies = copyDisks();
        SimulatedRepository newRepository = enableRepository("file:/new");
        simulator.runFor(2_000);
        adjustItem(1);
        repository.mountRepository(SimulatedRepository.URL, newRepository);
        repository.setDelayMs(400);
        List<CompletableFuture<HttpResponse>> reads = new ArrayList<>();
        for (int delayMs = 1_050; delayMs < 10_000; delayMs += 50) {
            simulator.schedule(
                    delayMs, () -> reads.add(hubs.sendAsync(NODES.getFirst(), "GET", "/v1/items/" + SKU, "")));
        }

        startFromCopies(copies, false);

        assertThat(reads).map(read -> simulator.await(read).status()).containsOnly(503);
        assertSuperseded();
    }

    @Test
    void anEarlierRepositoryAtTheUrlSupersedesNothing() throws IOException {
        SimulatedRepository earlierRepository = enableRepository("file:/earlier");
        adjustItem(1);
        enableRepository("file:/new");
        adjustItem(1);
        repository.mountRepository("file:/new", earlierRepository);

        startFromCopies(copyDisks(), false);

        assertThat(readLeaderGauge("escrow_backup_superseded")).isZero();
        assertThat(readBalance()).isEqualTo(adjustmentCount);
    }

    @Test
    void hubsThatOutliveTheSealAcknowledgeNothing() throws IOException {
        repository.sealShard(shard, false);

        assertSuperseded();
        assertRestoreKeepsAdjustments();
    }

    @Test
    void aMoveRecordsNothing() throws IOException {
        NODES.forEach(node -> simulator.getHost(node).crash());
        simulator.runFor(100);

        startFromCopies(copyDisks(), true);

        adjustItem(1);
        assertThat(readShardStatus().get("incarnation").asLong()).isZero();
        assertThat(hubs.send("DELETE", "/v1/backup", "").status()).isEqualTo(200);
        simulator.runFor(2_000);
        assertThat(readShardStatus().get("incarnation").asLong()).isZero();
    }

    @Test
    void anOldCopyContinuesAsALossyRestoreOnceTheBackupIsDisabled() throws IOException {
        Map<NodeId, SimulatedDisk> copies = copyDisks();
        adjustItem(3);
        startFromCopies(copies, true);

        assertThat(hubs.send("DELETE", "/v1/backup", "").status()).isEqualTo(200);
        simulator.runFor(2_000);

        JsonNode status = readShardStatus();
        assertThat(status.get("awaits_finish_restore").asBoolean()).isTrue();
        assertThat(status.get("incarnation").asLong()).isPositive();
        adjustItem(1);
        assertThat(readBalance()).isEqualTo(3);

        SimulatedHubs.Response refusal = hubs.send("PUT", "/v1/backup", "{'url':'" + SimulatedRepository.URL + "'}");
        assertThat(refusal.status()).isEqualTo(409);
        assertThat(refusal.getText("detail")).contains("has entries that shard");
        assertThat(hubs.send("PUT", "/v1/backup", "{'url':'file:/new'}").status())
                .isEqualTo(200);
        adjustItem(1);
        assertThat(repository
                        .openRepository(new BackupLocation("file:/new", null))
                        .verifyShard(shard)
                        .lastIndex())
                .isPositive();
        assertThat(readShardStatus().get("incarnation")).isEqualTo(status.get("incarnation"));
    }

    @Test
    void aPromotionBeginsAnIncarnationThatIsNotLossy() throws IOException {
        NodeId survivor = hubs.awaitLeader(shard);
        survivor.getGroupMembers().forEach(node -> simulator.getHost(node).crash());
        survivor.getPeers().forEach(node -> simulator.getHost(node).wipeDisk());
        TrustMarker.write(simulator.getHost(survivor).getDisk(), true);
        RaftReplicaFactory.promoteDisk(simulator.getHost(survivor).getDisk(), survivor);
        simulator.runFor(1_000);

        survivor.getGroupMembers().forEach(hubs::startNode);
        simulator.runFor(15_000);

        assertThat(readShardStatus().get("incarnation").asLong()).isPositive();
        assertThat(readShardStatus().get("awaits_finish_restore").asBoolean()).isFalse();
        assertRestoreKeepsAdjustments();
    }

    private SimulatedRepository enableRepository(String url) {
        assertThat(hubs.send("PUT", "/v1/backup", "{'url':'" + url + "'}").status())
                .isEqualTo(200);
        return repository.openRepository(new BackupLocation(url, null));
    }

    private void assertSuperseded() {
        assertThat(tryAdjustItem()).isEqualTo(503);
        adjustmentCount--;
        assertThat(readLeaderGauge("escrow_backup_superseded")).isOne();
    }
}
