package com.valmere.escrow.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.store.link.ReportSettings;
import com.valmere.escrow.store.log.EventLog;
import com.valmere.escrow.store.log.LogSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How far a store uploads, confirms and deletes its events. */
class ConfirmedPositionTest {
    private static final long RETENTION_MS = 10_000;

    private final StoreFixture store =
            new StoreFixture(1, new StoreSettings(new LogSettings(2, RETENTION_MS), ReportSettings.DEFAULT));
    private final long milk = store.addItem("milk", 1_000);
    private final ScriptedShard homeShard = store.hubs.shards.get(Keys.getHomeShard(StoreFixture.STORE, 2) - 1);

    @Test
    void eachReportStartsAtTheHashOfThePreviousEnd() {
        for (int i = 0; i < 3; i++) {
            store.sellItem("milk", 1);
            store.getMergedTotals(milk);
        }
        store.simulator.runFor(1_000);

        long cursorHash = 0;
        for (Report report : homeShard.acceptedReports) {
            if (!report.getIsPartial()) {
                assertThat(report.getStartHash()).isEqualTo(cursorHash);
            }
            cursorHash = report.getEndHash() == 0 ? cursorHash : report.getEndHash();
        }
        assertThat(cursorHash >>> Integer.SIZE).isNotZero();
    }

    @Test
    void uploadEndsAtTheCursorOfTheHomeShard() {
        long mergedPosition = sellAndGetPosition();
        store.getMergedTotals(milk);
        store.simulator.runFor(1_000);
        homeShard.isAvailable = false;
        long position = sellAndGetPosition();
        store.simulator.runFor(5_000);
        assertThat(store.hubs.announcedPosition).isEqualTo(mergedPosition);

        homeShard.isAvailable = true;
        store.waitForMode("connected");

        assertThat(store.hubs.announcedPosition).isEqualTo(position);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void positionIsConfirmedOnceItsBackupEndsOrStalls(boolean isStalled) {
        store.hubs.isBackingUp = false;
        long position = sellAndGetPosition();
        store.simulator.runFor(5_000);
        assertThat(homeShard.acceptedReports.getLast().getConfirmedPosition()).isZero();

        store.hubs.isBackingUp = !isStalled;
        store.hubs.isBackupStalled = isStalled;
        store.simulator.runFor(3_000);

        assertThat(homeShard.acceptedReports.getLast().getConfirmedPosition()).isEqualTo(position);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eventsOutlastTheirRetentionUntilTheyAreBackedUp(boolean isArchiveBehind) {
        store.hubs.isBackingUp = !isArchiveBehind;
        store.hubs.isBackupStalled = true;
        store.hubs.shards.getLast().isBackingUp = isArchiveBehind;
        for (int i = 0; i < 3; i++) {
            sellAndGetPosition();
            store.simulator.runFor(4 * RETENTION_MS);
        }
        assertThat(getLog().getStartPosition()).isZero();

        store.hubs.isBackingUp = true;
        store.hubs.shards.getLast().isBackingUp = true;
        store.simulator.runFor(60_000);

        assertThat(getLog().getStartPosition()).isPositive();
    }

    private long sellAndGetPosition() {
        return store.sellItem("milk", 1).body().required("position").asLong();
    }

    private EventLog getLog() {
        return store.getState(store.getLeader()).getLog();
    }
}
