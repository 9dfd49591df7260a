package com.valmere.escrow.hub.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.HubBackup;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A damaged, incomplete or foreign repository gets an error that names the object, and stays as it is. */
class VerificationTest extends BackupFixture {
    /** The log is longer than the two snapshots. */
    @BeforeEach
    void fillRepository() throws IOException {
        startHubs(new SimulatedHubs(1, 1));
        for (int i = 0; i < 2; i++) {
            adjustItem(3);
            NODES.forEach(node ->
                    simulator.getHost(node).shiftWallClock(Duration.ofDays(1).toMillis()));
            simulator.runFor(3_000);
        }
        adjustItem(4);
        NODES.forEach(node -> simulator.getHost(node).crash());
        simulator.runFor(100);
        assertThat(listKeys("snapshots")).hasSize(2);
    }

    @Test
    void aDamagedSegmentIsNamed() throws IOException {
        String key = listKeys("log").reversed().get(1);
        repository.getObjects().get(key)[30] ^= 1;

        assertRefused(key + " fails its checksum");
    }

    @Test
    void aMissingSegmentIsNamed() throws IOException {
        String key = listKeys("log").reversed().get(1);
        repository.delete(key);

        assertRefused(key + " is missing");
    }

    @Test
    void aSegmentUnderAnotherKeyIsNamed() throws IOException {
        List<String> keys = listKeys("log").reversed();
        repository.getObjects().put(keys.get(0), repository.read(keys.get(1)));

        assertRefused(keys.getFirst() + " was written under another key");
    }

    @Test
    void aLogThatEndsBeforeTheLastSnapshotIsIncomplete() throws IOException {
        listKeys("log").stream().skip(2).forEach(repository.getObjects()::remove);

        assertRefused("is missing, and precedes");
    }

    @Test
    void aMissingHeaderIsNotReplaced() throws IOException {
        repository.delete(VerifiedRepository.HEADER_KEY);

        assertRefused("holds no backup repository");
        assertThatThrownBy(() -> VerifiedRepository.openOrCreate(repository, SimulatedRepository.CHAIN_ID, 2, 1))
                .hasMessageContaining("holds no backup repository");
    }

    @Test
    void anotherChainsRepositoryIsRefused() {
        assertThatThrownBy(() -> VerifiedRepository.openOrCreate(repository, "other", 2, 1))
                .hasMessageContaining("belongs to another chain");
    }

    @Test
    void aRepositoryIsNeitherCreatedNorOpenedWithoutAChainId() {
        assertThatThrownBy(() -> VerifiedRepository.open(repository, "", 2)).hasMessageContaining("no chain_id");
        assertThatThrownBy(() -> VerifiedRepository.openOrCreate(new SimulatedRepository(simulator), null, 2, 1))
                .hasMessageContaining("no chain_id");
    }

    @ParameterizedTest
    @ValueSource(strings = {"chunks", "snapshots"})
    void aDamagedSnapshotFailsTheVerificationButNotTheRestore(String directory) throws IOException {
        String key = listKeys(directory).getLast();
        repository.getObjects().get(key)[30] ^= 1;

        assertThatThrownBy(() -> repository.verifyShard(shard)).hasMessageContaining(key);
        assertRestoreKeepsAdjustments();
    }

    @Test
    void aNodeIsRestoredOnlyFromASealedLog() throws IOException {
        VerifiedRepository verified = VerifiedRepository.open(repository, SimulatedRepository.CHAIN_ID, 2);
        SimulatedDisk disk = new SimulatedDisk(1);

        assertThatThrownBy(() -> HubBackup.restoreNode(verified, disk, NodeId.ofHub(1, shard), Assertions::fail))
                .hasMessageContaining("does not end with a seal");
        assertThat(disk.listAllPaths()).isEmpty();
    }

    private void assertRefused(String expectedMessage) {
        Map<String, byte[]> objects = new TreeMap<>(repository.getObjects());

        assertThatThrownBy(() -> repository.verifyShard(shard)).hasMessageContaining(expectedMessage);
        assertThatThrownBy(() -> repository.restoreShard(shard, false)).hasMessageContaining(expectedMessage);
        assertThat(repository.getObjects().keySet()).isEqualTo(objects.keySet());
    }
}
