package com.valmere.escrow.hub.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A storm's merges on virtual time, in which applying a command blocks the event loop. journal/storm-admission.md has the figures. */
class BulkQueueTest {
    private static final int COMMAND_COUNT = 300;
    private static final int COMMAND_COST = 22_000;

    private final Simulator simulator = new Simulator(1, 1);
    private final SimulatedHost host = simulator.getHost(NodeId.ofHub(1, 1));
    private final EventLoop loop = host.start().loop();
    private final BulkQueue queue = new BulkQueue(loop, CommandSubmitter.MAX_IN_FLIGHT_MERGE_COST, this::admitCommands);
    private long applyTimeMs;
    private long replicationTimeMs;
    private final LongSummaryStatistics borrowDelaysMs = new LongSummaryStatistics();

    @ParameterizedTest
    @CsvSource({"8,27", "10,30", "10,35", "12,32", "15,35", "15,40", "20,50", "25,40", "40,30", "20,200", "20,300"})
    void mergesTakeOverHalfOfTheLoopAndDelayABorrowByLessThanOneMerge(long applyTimeMs, long replicationTimeMs) {
        this.applyTimeMs = applyTimeMs;
        this.replicationTimeMs = replicationTimeMs;
        long startTimeMs = loop.getMonotonicTimeMs();
        CompletableFuture<?>[] results = IntStream.range(0, COMMAND_COUNT)
                .mapToObj(_ -> queue.addCommand(
                                LedgerCommand.getDefaultInstance(), COMMAND_COST, () -> MergePriority.NORMAL)
                        .whenComplete((_, _) -> loop.execute(this::admitCommands)))
                .toArray(CompletableFuture<?>[]::new);
        loop.execute(this::admitCommands);

        while (!CompletableFuture.allOf(results).isDone()) {
            submitBorrow();
            simulator.runFor(7);
        }

        double loopShare = (double) (COMMAND_COUNT * applyTimeMs) / (loop.getMonotonicTimeMs() - startTimeMs);
        assertThat(loopShare).isBetween(0.5, 0.8);
        assertThat(borrowDelaysMs.getAverage()).isLessThan((double) applyTimeMs);
    }

    /** A borrow bypasses the queue, and waits for the loop when it arrives and when it is committed. */
    private void submitBorrow() {
        long undelayedEndTimeMs = simulator.getTimeMs() + replicationTimeMs;
        loop.execute(() -> loop.schedule(
                replicationTimeMs, () -> borrowDelaysMs.accept(simulator.getTimeMs() - undelayedEndTimeMs)));
    }

    private void admitCommands() {
        queue.admitCommands(this::submitCommand, Integer.MAX_VALUE);
    }

    private CompletableFuture<CommandResult> submitCommand(LedgerCommand command, BulkQueue.DurationListener listener) {
        CompletableFuture<CommandResult> result = new CompletableFuture<>();
        long startTimeMs = loop.getMonotonicTimeMs();
        loop.schedule(replicationTimeMs, () -> {
            host.consumeCpu(applyTimeMs);
            listener.recordDurations(applyTimeMs, loop.getMonotonicTimeMs() - startTimeMs);
            result.complete(CommandResult.getDefaultInstance());
        });
        return result;
    }
}
