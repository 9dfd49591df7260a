package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.FormatVersion;
import java.io.IOException;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored shard takes a store's block if it has lost that block, but not if it has lifted it. */
class RestoredBlockTest extends RestoreFixture {
    private static final long ITEM = 0;
    private static final long HOUR_MS = 3_600_000;

    @BeforeEach
    void createItem() throws IOException {
        importItem(300);
        backUp();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void blockAtAStoreDoesNotUndoALaterUnblock(boolean isLossy, boolean isUnblockedBeforeTheBackup) throws IOException {
        deliverBlock();
        chain.cutStore(first);
        if (isUnblockedBeforeTheBackup) {
            writeBlocked(false);
        }
        backUp();
        restoreBackup(isLossy);
        if (!isUnblockedBeforeTheBackup) {
            writeBlocked(false);
        }

        assertBlockedAfterHeal(false);
    }

    @Test
    void unblockBetweenTwoRestoresPrevailsOverAStoreWithLostDirectives() throws IOException {
        deliverBlock();
        backUp();
        assertThat(chain.sellUnits(first, ITEM, 200)).isTrue();
        chain.cutStore(first);
        restoreBackup(false);
        writeBlocked(false);
        backUp();
        restoreBackup(false);

        assertBlockedAfterHeal(false);
    }

    @Test
    void lostRepeatedBlockPrevailsAfterOtherDirectives() throws IOException {
        deliverBlock();
        writeBlocked(false);
        chain.runUntilConverged();
        backUp();
        deliverBlock();
        chain.stores.forEach(chain::dropTraffic);
        restoreBackup(false);
        for (int i = 0; i < 3; i++) {
            long key = importItem(30);
            chain.stores.forEach(store -> executeStaged(chain.importStock(store.number, ITEM, 10)));
            chain.stores.forEach(store -> executeStaged(chain.importStock(store.number, key, 10)));
        }

        assertBlockedAfterHeal(true);
    }

    @Test
    void unblockOfAnItemWhoseBlockIsLostPrevailsAlthoughTheClockIsBehind() throws IOException {
        chain.advanceClock(HOUR_MS);
        deliverBlock();
        chain.advanceClock(-HOUR_MS);
        restoreBackup(false);
        writeBlocked(false);

        assertBlockedAfterHeal(false);
    }

    @Test
    void lostBlockPrevailsAlthoughTheClockWentBackAfterTheUnblock() throws IOException {
        chain.advanceClock(HOUR_MS);
        writeBlocked(false);
        backUp();
        chain.advanceClock(-HOUR_MS);
        deliverBlock();
        restoreBackup(false);

        assertBlockedAfterHeal(true);
    }

    @Test
    void lostBlockPrevailsOverAReplayedCreationThatUnblocks() throws IOException {
        CommandResult creation = chain.apply(LedgerCommand.newBuilder()
                .setPutItem(PutItem.newBuilder().setSku("item-1").setBlocked(false)));
        assertThat(creation.hasStaged()).isTrue();
        backUp();
        chain.setBlocked(1, true);
        chain.runUntilConverged();
        restoreBackup(false);
        chain.runUntilConverged();

        assertThat(chain.getItem(1).getBlocked()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blockWithoutAVersionOfALiveSessionYieldsOnlyToAnUnblockSinceARestore(boolean isUnblockedAfterTheRestore)
            throws IOException {
        chain.stores.forEach(store -> store.formatVersion = FormatVersion.V3);
        writeBlocked(false);
        backUp();
        deliverBlock();
        restoreBackup(false);
        chain.stores.forEach(store -> store.formatVersion = FormatVersion.V4);
        if (isUnblockedAfterTheRestore) {
            writeBlocked(false);
        }

        assertBlockedAfterHeal(!isUnblockedAfterTheRestore);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blockWithoutAVersionYieldsToAnUnblockUnlessItsStoreHasReconnectedSince(boolean isBlockedAgain)
            throws IOException {
        chain.stores.forEach(store -> store.formatVersion = FormatVersion.V3);
        deliverBlock();
        chain.stores.forEach(chain::cutStore);
        writeBlocked(false);
        backUp();
        if (isBlockedAgain) {
            chain.healStore(first);
            deliverBlock();
        }
        restoreBackup(false);
        backUp();
        restoreBackup(false);
        chain.stores.forEach(store -> store.formatVersion = FormatVersion.V4);

        assertBlockedAfterHeal(isBlockedAgain);
    }

    @Test
    void upgradedStoreGetsTheVersionsOfItsBlocks() throws IOException {
        first.formatVersion = FormatVersion.V3;
        deliverBlock();
        first.formatVersion = FormatVersion.V4;
        chain.runUntilConverged();
        chain.dropTraffic(first);
        writeBlocked(false);
        backUp();
        restoreBackup(false);

        assertBlockedAfterHeal(false);
    }

    /** Every unblock is backed up, as an acknowledged one is. Every block reaches a store, and may be lost by the shard. */
    @ParameterizedTest
    @MethodSource("streamSeeds")
    void lastWriteSurvivesRandomCutsAndRestores(int seed) throws IOException {
        Random random = new Random(seed);
        boolean isBlocked = false;
        for (int step = 0; step < 30; step++) {
            ModelStore store = chain.getStore(1 + random.nextInt(3));
            switch (random.nextInt(7)) {
                case 0 -> {
                    chain.healStore(store);
                    deliverBlock();
                    isBlocked = true;
                }
                case 1 -> {
                    writeBlocked(false);
                    backUp();
                    isBlocked = false;
                }
                case 2 -> chain.cutStore(store);
                case 3 -> chain.healStore(store);
                case 4 -> chain.sellUnits(store, ITEM, 1 + random.nextInt(120));
                case 5 -> backUp();
                default -> {
                    restoreBackup(false);
                    // The entry that begins an incarnation is in the repository.
                    backUp();
                }
            }
        }

        assertBlockedAfterHeal(isBlocked);
    }

    static IntStream streamSeeds() {
        return IntStream.range(0, 100);
    }

    private void deliverBlock() {
        writeBlocked(true);
        chain.runUntilConverged();
    }

    private void writeBlocked(boolean isBlocked) {
        CommandResult token = chain.apply(LedgerCommand.newBuilder().setIssueFencingToken(Tick.getDefaultInstance()));
        chain.apply(LedgerCommand.newBuilder()
                .setFencingToken(token.getLedgerIndex())
                .setPutItem(PutItem.newBuilder().setSku("item-" + ITEM).setBlocked(isBlocked)));
    }

    private void assertBlockedAfterHeal(boolean isBlocked) {
        chain.stores.forEach(chain::healStore);
        chain.runUntilConverged();

        assertThat(chain.getItem(ITEM).getBlocked()).as("blocked at the shard").isEqualTo(isBlocked);
        assertThat(chain.stores).map(store -> store.blockedKeys.contains(ITEM)).containsOnly(isBlocked);
    }
}
