package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.RepositoryHistory;
import com.valmere.escrow.hub.wire.BackupConfiguration;
import com.valmere.escrow.protocol.wire.RepositoryChange;
import org.junit.jupiter.api.Test;

class RepositoryHistoryTest {
    @Test
    void onlyAnUnalteredLaterChangeOfTheSameShardIsMissing() {
        RepositoryHistory later = createHistory(1);
        later.recordConfiguration(createConfiguration(7), createConfiguration(9), 0);
        RepositoryChange change = later.getLastChange();

        assertThat(createHistory(1).lacksChange(change)).isTrue();
        assertThat(createHistory(2).lacksChange(change)).isFalse();
        assertThat(later.lacksChange(change)).isFalse();
        assertThat(later.lacksChange(change.toBuilder().setNumber(2).build())).isFalse();
        assertThat(later.lacksChange(change.toBuilder().setIncarnation(1).build()))
                .isFalse();
    }

    private static RepositoryHistory createHistory(int shard) {
        RepositoryHistory history = new RepositoryHistory(shard, new LedgerClock());
        history.recordConfiguration(createConfiguration(0), createConfiguration(7), 0);
        return history;
    }

    private static BackupConfiguration createConfiguration(long repositoryId) {
        return BackupConfiguration.newBuilder().setRepositoryId(repositoryId).build();
    }
}
