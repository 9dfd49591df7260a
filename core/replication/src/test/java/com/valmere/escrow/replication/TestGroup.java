package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.gate.PreservedDirectories;
import com.valmere.escrow.replication.replica.RaftReplicaFactory;
import com.valmere.escrow.replication.replica.StoppedReplica;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Three simulated replicas of a {@link JournalStateMachine}. It checks throughout that all of them, in all their runs,
 * apply one sequence of commands, so an acknowledged command that is lost or replaced fails the test.
 */
final class TestGroup {
    static final int COMMAND_SIZE_BYTES = 40;

    /** One member's machine, and the replica that it ran last. */
    final class Member {
        final SimulatedHost host;
        Replica<Integer> replica;
        JournalStateMachine stateMachine;
        UnaryOperator<NodeContext> contextDecorator = UnaryOperator.identity();
        /** 0 is not encoded, so the member's messages lack the field, like those of an earlier release. */
        int maxFormatVersion;

        long applyTimeMs;
        boolean hasNetworkLoop;
        EventLoop loop;

        Member(NodeId id) {
            host = simulator.getHost(id);
        }

        NodeId getId() {
            return host.getId();
        }

        SimulatedDisk getDisk() {
            return host.getDisk();
        }

        boolean isReady() {
            return host.isRunning() && replica.isReady();
        }

        void start() {
            NodeContext context = contextDecorator.apply(host.start());
            try {
                stateMachine = new JournalStateMachine(context.disk(), maxFormatVersion, (position, id) -> {
                    host.blockTask(applyTimeMs);
                    observeCommand(position, id);
                });
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            loop = context.loop();
            replica = new RaftReplicaFactory(context, hasNetworkLoop ? host.startSecondaryLoop() : context, settings)
                    .startReplica(stateMachine);
        }

        /** Returns the commands of all the member's preserved directories. */
        List<Long> readPreservedIds() throws IOException {
            PreservedDirectories directories = new PreservedDirectories(getDisk());
            List<Long> ids = new ArrayList<>();
            for (String name : directories.listNames()) {
                ids.addAll(replayIds(directories.openDirectory(name)));
            }
            return ids;
        }

        /** Returns the path of the first file in {@code directory} whose name ends with {@code suffix}. */
        String findFile(String directory, String suffix) {
            return getDisk().listAllPaths().stream()
                    .filter(path -> path.startsWith(directory + "/") && path.endsWith(suffix))
                    .findFirst()
                    .orElseThrow();
        }
    }

    final Simulator simulator;
    final List<Member> members = new ArrayList<>();
    final List<Long> acknowledgedIds = new ArrayList<>();
    private final RaftSettings settings;
    private final LongArrayList history = new LongArrayList();
    private long nextCommandId = 1;
    private boolean areForksAllowed;

    /** Formats the disks, and starts nothing. */
    TestGroup(long seed, RaftSettings settings) {
        this.simulator = new Simulator(seed, 1);
        this.settings = settings;
        for (NodeId id : NodeId.ofStore(1, 1).getGroupMembers()) {
            members.add(new Member(id));
            try {
                RaftReplicaFactory.formatDisk(members.getLast().getDisk(), id);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    static TestGroup start(long seed, RaftSettings settings) {
        TestGroup group = new TestGroup(seed, settings);
        group.members.forEach(Member::start);
        group.awaitConvergence();
        return group;
    }

    static List<Long> replayIds(Disk dataDirectory) throws IOException {
        JournalStateMachine stateMachine = new JournalStateMachine(dataDirectory, 1, (_, _) -> {});
        try (StoppedReplica replica = new StoppedReplica(dataDirectory)) {
            replica.replayLog(stateMachine);
        }
        return stateMachine.ids;
    }

    /** Ends the check of one sequence. The test must then look for {@link #acknowledgedIds} itself. */
    void allowForks() {
        areForksAllowed = true;
    }

    Optional<Member> findLeader() {
        return members.stream()
                .filter(member -> member.host.isRunning() && member.replica.isLeader())
                .findFirst();
    }

    Member awaitLeader() {
        simulator.runUntil(() -> findLeader().isPresent());
        return findLeader().orElseThrow();
    }

    List<Member> getOthers(Member member) {
        return members.stream().filter(other -> !other.equals(member)).toList();
    }

    /** Returns how many commands any replica has ever applied. */
    int getCommandCount() {
        return history.size();
    }

    CompletableFuture<Integer> submitCommand(Member member, int sizeBytes) {
        long id = nextCommandId++;
        return member.replica
                .submit(JournalStateMachine.createCommand(id, sizeBytes))
                .whenComplete((position, failure) -> {
                    if (failure != null) {
                        return;
                    }
                    acknowledgedIds.add(id);
                    if (!areForksAllowed && history.getLong(position) != id) {
                        failLater("command " + id + " got the result of position " + position);
                    }
                });
    }

    /** Commits {@code count} commands, each in an entry of its own. */
    void commitCommands(int count, int sizeBytes) {
        for (int i = 0; i < count; i++) {
            simulator.await(submitCommand(awaitLeader(), sizeBytes));
        }
    }

    void commitCommands(int count) {
        commitCommands(count, COMMAND_SIZE_BYTES);
    }

    /** Waits until every running member is ready and has applied every command, and compares their files. */
    void awaitConvergence() {
        List<Member> running =
                members.stream().filter(member -> member.host.isRunning()).toList();
        simulator.runUntil(() -> findLeader().isPresent()
                && running.stream().allMatch(member -> member.isReady() && hasEveryCommand(member)));
        try {
            for (Member member : running) {
                assertThat(member.stateMachine.readFile())
                        .isEqualTo(running.getFirst().stateMachine.readFile());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Fails the test from an event of its own, where no future and no halt listener can swallow the error. */
    void failLater(String message) {
        simulator.schedule(0, () -> {
            throw new AssertionError(message);
        });
    }

    private boolean hasEveryCommand(Member member) {
        List<Long> ids = member.stateMachine.ids;
        return areForksAllowed ? ids.equals(findLeader().orElseThrow().stateMachine.ids) : ids.size() == history.size();
    }

    private void observeCommand(int position, long id) {
        if (areForksAllowed) {
            return;
        }
        if (position == history.size()) {
            history.add(id);
        } else if (history.getLong(position) != id) {
            failLater("position " + position + " holds command " + history.getLong(position) + " and command " + id);
        }
    }
}
