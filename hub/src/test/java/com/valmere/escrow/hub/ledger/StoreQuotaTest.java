package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.ImportAccounts;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerSettings;
import com.valmere.escrow.protocol.KeySumsBuilder;
import com.valmere.escrow.protocol.KeySumsReader;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.Borrow;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import java.io.IOException;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One store cannot fill a shard's memory, and loses nothing when it is refused. */
class StoreQuotaTest {
    private static final long FIRST_ACCOUNT = Keys.ofAccount("1000000000");
    private static final long SMALL_LIMIT_BYTES = 1 << 20;
    private static final int MAX_REPORT_COUNT = 10_000;

    private final ModelChain chain = new ModelChain(2);

    @Test
    void stagedReportsAreBoundedAcrossARestore() throws IOException {
        setLimit(SMALL_LIMIT_BYTES);
        Report refused = sendUntilRefused(_ -> createReport(1).setIsPartial(true));

        assertThat(chain.restoreCopy()
                        .apply(
                                Long.MAX_VALUE,
                                LedgerCommand.newBuilder()
                                        .setMergeReport(refused)
                                        .build())
                        .getStatus())
                .isEqualTo(Status.STATUS_CONFLICT);
        assertThat(mergeReport(createReport(1))).isEqualTo(Status.STATUS_OK);
        assertThat(chain.ledger.getSession(1).getMemoryUsageBytes()).isZero();
    }

    @Test
    void pointsOfUnknownAccountsWaitAtTheStoreUntilTheLimitIsRaised() {
        setLimit(SMALL_LIMIT_BYTES);
        Report refused = sendUntilRefused(index -> addPoints(createReport(1), index * 100L, 100));
        assertThat(chain.ledger.getSession(1).getMode()).isEqualTo(SessionMode.SESSION_MODE_PARTITIONED);
        assertThat(mergeReport(addPoints(createReport(2), -100, 100))).isEqualTo(Status.STATUS_OK);

        setLimit(2 * SMALL_LIMIT_BYTES);

        assertThat(mergeReport(refused.toBuilder().setEpoch(refused.getEpoch() + 1)))
                .isEqualTo(Status.STATUS_OK);
        assertThat(refused.getSums().getKeyCount()).isPositive();
        KeySumsReader.forEach(
                refused.getSums(),
                sum -> assertThat(chain.getBalance(sum.key).getBalance()).isOne());
    }

    @Test
    void storesTogetherAreBoundedAndALargeOneLeavesCapacityForTheOthers() throws IOException {
        setShardLimit(SMALL_LIMIT_BYTES);
        Report refused = sendUntilRefused(index -> addPoints(createReport(1), index * 100L, 100));
        int acceptedCount = 0;
        while (acceptedCount < MAX_REPORT_COUNT
                && mergeReport(addPoints(createReport(2), -100L * (acceptedCount + 1), 100)) == Status.STATUS_OK) {
            acceptedCount++;
        }

        assertThat(acceptedCount).isPositive();
        assertThat(chain.ledger.getSession(1).getMemoryUsageBytes()
                        + chain.ledger.getSession(2).getMemoryUsageBytes())
                .isBetween(SMALL_LIMIT_BYTES * 9 / 10, SMALL_LIMIT_BYTES);
        Report.Builder retry = refused.toBuilder().setEpoch(refused.getEpoch() + 1);
        assertThat(chain.restoreCopy()
                        .apply(
                                Long.MAX_VALUE,
                                LedgerCommand.newBuilder().setMergeReport(retry).build())
                        .getStatus())
                .isEqualTo(Status.STATUS_CONFLICT);
        assertThat(mergeReport(addPoints(createReport(2), -100, 100)))
                .as("known accounts")
                .isEqualTo(Status.STATUS_OK);
        setShardLimit(2 * SMALL_LIMIT_BYTES);
        assertThat(mergeReport(retry)).isEqualTo(Status.STATUS_OK);
    }

    @Test
    void stagedReportsCountAgainstTheShardUntilTheyAreMerged() {
        setShardLimit(SMALL_LIMIT_BYTES);
        sendUntilRefused(_ -> createReport(1).setIsPartial(true));

        assertThat(mergeReport(createReport(1))).isEqualTo(Status.STATUS_OK);
        assertThat(mergeReport(createReport(1).setIsPartial(true))).isEqualTo(Status.STATUS_OK);
    }

    @Test
    void signupsAreBounded() {
        setLimit(SMALL_LIMIT_BYTES);
        sendUntilRefused(index ->
                createReport(1).addIntents(Intent.newBuilder().setEpoch(1).setKey(FIRST_ACCOUNT + index)));
    }

    @Test
    void supplierChargesAreBounded() {
        setLimit(SMALL_LIMIT_BYTES);
        sendUntilRefused(index -> createReport(1)
                .addSupplierCharges(
                        SupplierCharge.newBuilder().setPosition(index).setSequence(index)));
    }

    @Test
    void directivesOfAllStoresAreBoundedAndAFenceFreesThem() {
        setShardLimit(SMALL_LIMIT_BYTES);
        Report refused = borrowUntilRefused(1);
        borrowUntilRefused(2);

        assertThat(mergeReport(refused.toBuilder().setEpoch(refused.getEpoch() + 1)))
                .isEqualTo(Status.STATUS_OK);
    }

    @Test
    void directivesOfOneStoreAreBoundedAndOtherStoresStillBorrow() {
        setLimit(SMALL_LIMIT_BYTES);
        borrowUntilRefused(1);

        assertThat(mergeReport(createUnacknowledgingBorrows(2))).isEqualTo(Status.STATUS_OK);
    }

    @Test
    void aStoreThatWorksOffExcessDirectivesKeepsItsEpoch() {
        for (int index = 0; index < 50; index++) {
            mergeReport(createUnacknowledgingBorrows(1));
        }
        setLimit(SMALL_LIMIT_BYTES);
        assertThat(chain.ledger.getSession(1).getMemoryUsageBytes()).isGreaterThan(SMALL_LIMIT_BYTES);

        // Only every fourth report acknowledges a directive.
        for (int index = 0; index < 200; index++) {
            assertThat(mergeReport(createReport(1)
                            .addBorrows(
                                    Borrow.newBuilder().setKey(FIRST_ACCOUNT).setQuantity(1))
                            .setAppliedDirective(index / 4)))
                    .isEqualTo(Status.STATUS_OK);
        }
    }

    /** Each denial takes at least 16 bytes, so 100 reports exceed {@link #SMALL_LIMIT_BYTES}. */
    private Report borrowUntilRefused(int store) {
        for (int index = 0; index < 100; index++) {
            Report.Builder report = createUnacknowledgingBorrows(store);
            if (mergeReport(report) == Status.STATUS_CONFLICT) {
                assertThat(index).isPositive();
                return report.build();
            }
        }
        throw new AssertionError("the shard accepted 100 reports that acknowledge no directive");
    }

    private Report.Builder createUnacknowledgingBorrows(int store) {
        Report.Builder report = createReport(store).setAppliedDirective(0);
        LongStream.range(0, 1_000)
                .forEach(index -> report.addBorrows(
                        Borrow.newBuilder().setKey(FIRST_ACCOUNT + index).setQuantity(1)));
        return report;
    }

    /** Three days of the largest store are about a million entries at each of 8 shards. */
    @Test
    void threeTimesTheBacklogOfAThreeDayCutMergesUnderTheDefaultLimit() {
        int keyCount = 32_000;
        int partCount = 100;
        ImportAccounts.Builder accounts = ImportAccounts.newBuilder();
        LongStream.range(0, keyCount)
                .forEach(index ->
                        accounts.addKeys(FIRST_ACCOUNT + index).addPoints(0).addHomeStores(0));
        chain.apply(LedgerCommand.newBuilder().setImportAccounts(accounts));

        for (int part = 1; part <= partCount; part++) {
            mergeReport(addPoints(createReport(1), 0, keyCount)
                    .setIsPartial(part < partCount)
                    .setEpoch(2));
        }

        assertThat(chain.getBalance(FIRST_ACCOUNT).getBalance()).isEqualTo(partCount);
    }

    private Report sendUntilRefused(IntFunction<Report.Builder> reportOfIndex) {
        for (int index = 0; index < MAX_REPORT_COUNT; index++) {
            Report.Builder report = reportOfIndex.apply(index);
            if (mergeReport(report) == Status.STATUS_CONFLICT) {
                assertThat(chain.ledger.getSession(1).getCursor()).isEqualTo(report.getStartPosition());
                assertThat(chain.ledger.getSession(1).getMemoryUsageBytes())
                        .isBetween(SMALL_LIMIT_BYTES / 2, SMALL_LIMIT_BYTES);
                return report.build();
            }
        }
        throw new AssertionError("the shard accepted " + MAX_REPORT_COUNT + " reports");
    }

    /** Returns a report of one position, which also begins an epoch if the session needs one. */
    private Report.Builder createReport(int store) {
        var session = chain.ledger.getSession(store);
        return Report.newBuilder()
                .setStore(store)
                .setEpoch(session.getEpoch() + (session.getMode() == SessionMode.SESSION_MODE_PARTITIONED ? 1 : 0))
                .setAppliedDirective(session.getLastDirective())
                .setStartPosition(session.getCursor())
                .setEndPosition(session.getCursor() + 1);
    }

    private static Report.Builder addPoints(Report.Builder report, long firstIndex, int accountCount) {
        KeySumsBuilder sums = new KeySumsBuilder();
        LongStream.range(0, accountCount).forEach(index -> sums.addCredited(FIRST_ACCOUNT + firstIndex + index, 1));
        return report.setSums(sums.build());
    }

    private Status mergeReport(Report.Builder report) {
        return chain.mergeReport(report.build()).getStatus();
    }

    private void setShardLimit(long limitBytes) {
        chain.apply(LedgerCommand.newBuilder()
                .setUpdateSettings(LedgerSettings.newBuilder().setShardMemoryLimitBytes(limitBytes)));
    }

    private void setLimit(long limitBytes) {
        chain.apply(LedgerCommand.newBuilder()
                .setUpdateSettings(LedgerSettings.newBuilder().setStoreMemoryLimitBytes(limitBytes)));
    }
}
