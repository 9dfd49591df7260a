package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.CommandResult.Status;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An adjustment has the same order among the counts after a restore, whichever merges the backup lacks. */
class RestoredAdjustmentTest extends RestoreFixture {
    private static final long ITEM = 0;

    @BeforeEach
    void deliverStock() throws IOException {
        importItem(0);
        first.credit(ITEM, 100, true);
        chain.runUntilIdle();
    }

    @ParameterizedTest
    @ValueSource(longs = {50, -50})
    void countDuringTheUploadFollowsTheAdjustment(long quantity) throws IOException {
        CommandResult staged = chain.adjustStock(ITEM, quantity, "adjustment");
        saveBackup();
        first.count(ITEM, 100 + quantity);
        chain.runUntilConverged();
        addReplicaFromSnapshot();
        executeStaged(staged);

        assertBalanceBeforeAndAfterRestore(100 + quantity);
    }

    @Test
    void countThatIsMergedBeforeTheRequestPrecedesItAlthoughItsClockIsAhead() throws IOException {
        first.count(ITEM, 150, first.timeMs + 60_000);
        chain.runUntilConverged();
        chain.adjustStock(ITEM, 50, "adjustment");
        backUp();

        assertBalanceBeforeAndAfterRestore(200);
    }

    @Test
    void stagedAdjustmentsAndRowsKeepTheirLogOrderWhileTheClockGoesBack() throws IOException {
        chain.advanceClock(60_000);
        chain.importStock(2, ITEM, 30);
        chain.advanceClock(-30_000);
        chain.adjustStock(ITEM, 50, "adjustment");
        chain.advanceClock(-30_000);
        chain.importStock(3, ITEM, 20);
        backUp();

        assertBalanceBeforeAndAfterRestore(180);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countWhileARemovalWaitsFollowsIt(boolean isWaitingInTheBackup) throws IOException {
        chain.dropTraffic(first);
        CommandResult staged = chain.adjustStock(ITEM, -50, "removal");
        saveBackup();
        assertThat(executeStaged(staged).getStatus()).isEqualTo(Status.STATUS_PENDING);
        if (isWaitingInTheBackup) {
            saveBackup();
        }
        addReplicaFromSnapshot();
        first.count(ITEM, 50);
        chain.healStore(first);

        assertBalanceBeforeAndAfterRestore(50);
    }

    @Test
    void rowThatIsMergedWhileARemovalWaitsFollowsIt() throws IOException {
        executeStaged(chain.adjustStock(ITEM, 40, "purchase"));
        chain.runUntilIdle();
        chain.dropTraffic(first);
        CommandResult removal = chain.adjustStock(ITEM, -110, "removal");
        chain.importStock(2, ITEM, 5);
        backUp();
        assertThat(executeStaged(removal).getStatus()).isEqualTo(Status.STATUS_PENDING);
        chain.runUntilConverged();
        assertThat(chain.getSlices(ITEM)).anyMatch(slice -> slice.getStore() == 2 && slice.getStock() == 5);
        assertThat(listStamps()).as("the stamps of the applied adjustments").hasSize(1);
        chain.healStore(first);

        assertBalanceBeforeAndAfterRestore(35);
    }

    private void assertBalanceBeforeAndAfterRestore(long expectedBalance) throws IOException {
        chain.runUntilIdle();
        assertThat(chain.getItem(ITEM).getBalance())
                .as("the balance before the restore")
                .isEqualTo(expectedBalance);
        List<Long> stamps = listStamps();

        restoreBackup(false);
        chain.runUntilIdle();

        assertThat(chain.getItem(ITEM).getBalance())
                .as("the balance after the restore")
                .isEqualTo(expectedBalance);
        assertThat(listStamps()).isNotEmpty().isEqualTo(stamps);
    }

    private List<Long> listStamps() {
        return chain.listAdjustments().stream()
                .filter(adjustment -> !adjustment.hasDerivedTotal())
                .map(Adjustment::getEffectiveAtMs)
                .toList();
    }
}
