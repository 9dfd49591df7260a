package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.routing.CommandSplitter;
import com.valmere.escrow.hub.wire.BookGaps;
import com.valmere.escrow.hub.wire.CommandFragment;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.hub.wire.SumPage;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.replication.RaftSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The commands and query results of rebuilds have a bounded size, however large their data is. */
class FragmentedCommandTest {
    private final ModelChain chain = new ModelChain(1);

    @Test
    void bookingSurvivesDuplicatesAnAbandonedAttemptAndASnapshot() throws IOException {
        BookGaps booking = createBooking(1);
        assertThat(booking.getSerializedSize()).isGreaterThan(RaftSettings.MAX_COMMAND_SIZE_BYTES);
        List<CommandFragment> fragments = splitCommand(booking);
        applyFragment(splitCommand(createBooking(2)).getFirst());
        assertThat(applyFragment(fragments.get(1))).isEqualTo(CommandResult.Status.STATUS_CONFLICT);
        for (CommandFragment fragment : fragments.subList(0, fragments.size() - 1)) {
            assertThat(applyFragment(fragment)).isEqualTo(CommandResult.Status.STATUS_OK);
            assertThat(applyFragment(fragment)).isEqualTo(CommandResult.Status.STATUS_OK);
        }
        assertThat(listBookedSums(chain.ledger)).isEmpty();
        Ledger follower = chain.restoreCopy();
        chain.followers.add(follower);

        applyFragment(fragments.getLast());
        applyFragment(fragments.getLast());

        assertThat(List.of(chain.ledger, follower))
                .allMatch(ledger -> listBookedSums(ledger).equals(booking.getSumsList()));
    }

    @Test
    void rebuildsAreListedInPagesOfBoundedSize() {
        int rebuildCount = 20;
        chain.cutStore(chain.getStore(1));
        for (int index = 0; index < rebuildCount; index++) {
            SessionView session = chain.ledger.getSession(1);
            RestartPoint.Builder restartPoint = Generations.createNextRestartPoint(
                            session.getCursor(), session.getEpoch())
                    .setArchivedPosition(session.getCursor())
                    .addSalvagedLogIds("x".repeat(100_000));
            Report.Builder report = Report.newBuilder()
                    .setStore(1)
                    .setStartPosition(session.getCursor())
                    .setEndPosition(restartPoint.getPosition());
            chain.apply(LedgerCommand.newBuilder()
                    .setRebuildStore(RebuildStore.newBuilder()
                            .setRestartPoint(restartPoint)
                            .setFinalReport(report)));
        }

        List<StoreRebuild> rebuilds = new ArrayList<>();
        QueryResult page;
        do {
            page = chain.ledger.query(LedgerQuery.newBuilder()
                    .setListRebuilds(true)
                    .setFirstRebuildIndex(rebuilds.size())
                    .build());
            assertThat(page.getSerializedSize()).isLessThan(1 << 20);
            rebuilds.addAll(page.getRebuilds().getRebuildsList());
        } while (page.hasNext());

        assertThat(rebuilds).hasSize(rebuildCount).doesNotHaveDuplicates();
    }

    private static BookGaps createBooking(long value) {
        SumPage.Builder page = SumPage.newBuilder();
        LongStream.range(0, 1_500_000)
                .forEach(index -> page.addKeys(Long.MIN_VALUE + index).addValues(value));
        return BookGaps.newBuilder().addSums(page).build();
    }

    private static List<CommandFragment> splitCommand(BookGaps booking) {
        List<CommandFragment> fragments = new ArrayList<>();
        CommandSplitter.submitCommand(
                        "hub-1-1",
                        booking,
                        () -> CompletableFuture.completedFuture(false),
                        fragment -> CompletableFuture.completedFuture(fragments.add(fragment)))
                .join();
        return fragments;
    }

    private CommandResult.Status applyFragment(CommandFragment fragment) {
        return chain.apply(LedgerCommand.newBuilder()
                        .setBookGaps(BookGaps.newBuilder().setFragment(fragment)))
                .getStatus();
    }

    private static List<SumPage> listBookedSums(Ledger ledger) {
        try (LedgerView view = ledger.captureLedger()) {
            return view.getRebuilds().getBookedSumsList();
        }
    }
}
