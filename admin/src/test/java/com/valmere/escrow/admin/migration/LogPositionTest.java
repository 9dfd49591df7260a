package com.valmere.escrow.admin.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.migration.LogPosition.DiskState;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogPositionTest {
    @Test
    void aLaterTermBeatsALongerLog() {
        assertThat(selectHub(
                        createPosition(1, DiskState.INTACT, 4, 900),
                        createPosition(2, DiskState.INTACT, 5, 100),
                        createPosition(3, DiskState.INTACT, 5, 101)))
                .isEqualTo(3);
    }

    @Test
    void equalLogsGiveOneSourceInAnyOrder() {
        LogPosition second = createPosition(2, DiskState.INTACT, 5, 100);
        LogPosition third = createPosition(3, DiskState.INTACT, 5, 100);

        assertThat(selectHub(second, third)).isEqualTo(selectHub(third, second));
    }

    @Test
    void oneIntactDiskMayLackCommittedEntries() {
        LogPosition lost = createPosition(1, DiskState.UNTRUSTED, 0, 0);

        assertThatThrownBy(() -> selectHub(lost, createPosition(2, DiskState.INTACT, 5, 100)))
                .hasMessageContaining("escrow host promote");
        assertThat(selectHub(lost, createPosition(2, DiskState.PROMOTED, 5, 100)))
                .isEqualTo(2);
    }

    @Test
    void aRecordedChoiceIsKept() {
        LogPosition migrated = createPosition(1, DiskState.INTACT, 5, 100).withSource(NodeId.ofHub(3, 1));

        assertThat(selectHub(migrated, createPosition(3, DiskState.INTACT, 5, 100)))
                .isEqualTo(3);
    }

    @Test
    void aLostSourceIsReplacedByTheMostCurrentSurvivor() {
        LogPosition lost = createPosition(3, DiskState.UNTRUSTED, 0, 0);
        LogPosition migrated = createPosition(1, DiskState.INTACT, 5, 100).withSource(lost.node());

        assertThat(selectHub(migrated, createPosition(2, DiskState.INTACT, 5, 101), lost))
                .isEqualTo(2);
        assertThat(selectHub(migrated, createPosition(2, DiskState.INTACT, 5, 99), lost))
                .isEqualTo(1);
        assertThat(selectHub(
                        migrated.withDiskState(DiskState.REFILLED), createPosition(2, DiskState.INTACT, 5, 101), lost))
                .isEqualTo(1);
    }

    /** A node of this release with an empty disk may have copied a snapshot from peers that ran the earlier one. */
    @Test
    void aCopyFromBeforeTheMigrationIsNoSource() {
        assertThat(selectHub(
                        createPosition(1, DiskState.REFILLED, 0, 0),
                        createPosition(2, DiskState.INTACT, 5, 100),
                        createPosition(3, DiskState.INTACT, 5, 99)))
                .isEqualTo(2);
    }

    @Test
    void aPositionFileOfAnEarlierMigrationIsRefused(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("hub1.json"), "{\"version\": 1, \"positions\": []}");

        assertThatThrownBy(() -> LogPosition.readFile(file)).hasMessageContaining("this release's --save-positions");
    }

    private static int selectHub(LogPosition... positions) {
        return LogPosition.selectSource(List.of(positions)).node().replica();
    }

    private static LogPosition createPosition(int hub, DiskState state, int term, long index) {
        return new LogPosition(NodeId.ofHub(hub, 1), state, term, index, null, null);
    }
}
