package com.valmere.escrow.hub.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.SimulatedHubs;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A repository that the hubs have left does not pass for complete, and a new one belongs to their chain. */
class RepositoryChangeTest extends BackupFixture {
    private static final String NEW_URL = "file:/new";

    @BeforeEach
    void startChain() {
        startHubs(new SimulatedHubs(1, 1));
        adjustItem(2);
    }

    @Test
    void aReplacedRepositoryNamesItsSuccessor() {
        enableBackup(NEW_URL);
        adjustItem(1);

        assertOutOfDate("the backup moved to " + NEW_URL);
    }

    @Test
    void aFollowerMarksARepositoryThatWasDownWhenTheBackupWasDisabled() throws IOException {
        repository.setDown(true);
        disableBackup();
        adjustItem(1);
        simulator.runFor(2_000);
        simulator.getHost(hubs.awaitLeader(shard)).crash();
        repository.setDown(false);
        simulator.runFor(5_000);

        assertOutOfDate("the backup was disabled");
        repository.sealShard(shard, true);
        assertThat(repository.verifyShard(shard).isSealed()).isTrue();
    }

    @Test
    void aRepositoryThatIsEnabledAgainIsCompleteAgain() throws IOException {
        disableBackup();
        adjustItem(1);
        enableBackup(SimulatedRepository.URL);
        simulator.runFor(5_000);

        assertRestoreKeepsAdjustments();
    }

    @Test
    void anotherUrlOfTheRepositoryDoesNotEndItsLog() throws IOException {
        repository.mountRepository(NEW_URL, repository);
        enableBackup(NEW_URL);
        simulator.runFor(15_000);
        adjustItem(1);

        ShardObjects objects = new ShardObjects(
                VerifiedRepository.open(repository, SimulatedRepository.CHAIN_ID, SimulatedHubs.SHARD_COUNT), shard);
        for (long sequence : objects.listSequences(0)) {
            assertThat(objects.readSegment(sequence).endReason()).isEmpty();
        }
        assertRestoreKeepsAdjustments();
    }

    @Test
    void aRepositoryThatItsCopyHasReplacedIsOutOfDate() {
        SimulatedRepository copy = new SimulatedRepository(simulator);
        copy.getObjects().putAll(repository.getObjects());
        repository.mountRepository(NEW_URL, copy);
        enableBackup(NEW_URL);
        adjustItem(1);

        assertOutOfDate("the backup moved to " + NEW_URL);
    }

    @Test
    void aNewRepositoryHasTheChainsId() {
        assertThat(hubs.send("PUT", "/v1/backup", "{'url':'" + NEW_URL + "','chain_id':'other'}")
                        .status())
                .isEqualTo(400);
        enableBackup(NEW_URL);

        BackupRepository created = repository.openRepository(new BackupLocation(NEW_URL, null));
        assertThatThrownBy(() -> VerifiedRepository.open(created, "other", SimulatedHubs.SHARD_COUNT))
                .hasMessageContaining("belongs to another chain");
    }

    private void enableBackup(String url) {
        assertThat(hubs.send("PUT", "/v1/backup", "{'url':'" + url + "'}").status())
                .isEqualTo(200);
    }

    private void disableBackup() {
        assertThat(hubs.send("DELETE", "/v1/backup", "").status()).isEqualTo(200);
    }

    private void assertOutOfDate(String expectedReason) {
        assertThatThrownBy(() -> repository.verifyShard(shard)).hasMessageContaining(expectedReason);
        assertThatThrownBy(() -> repository.sealShard(shard, false)).hasMessageContaining(expectedReason);
    }
}
