package com.valmere.escrow.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.TestGroup.Member;
import com.valmere.escrow.replication.gate.PreservedDirectories;
import com.valmere.escrow.replication.io.Failures;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.Seeds;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults under load, then a fault-free phase that must converge. {@code -Dseeds=N} runs more seeds. */
class RandomFaultTest {
    private static final int FAULT_COUNT = 60;

    private final Map<Member, SimulatedDisk> backups = new HashMap<>();
    private final Set<Member> corruptedMembers = new HashSet<>();
    private TestGroup group;
    private Simulator simulator;
    private RandomGenerator random;
    private Member damagedMember;
    private boolean isLoadRunning = true;

    static LongStream getSeeds() {
        long firstSeed = Long.getLong("firstSeed", 0);
        Long endSeed = Long.getLong("seeds");
        return endSeed == null ? Seeds.selectSeeds(firstSeed, 25) : LongStream.range(firstSeed, endSeed);
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void keepsEveryAcknowledgedCommand(long seed) throws IOException {
        group = TestGroup.start(
                seed, (seed % 3 == 0 ? RaftSettings.SHARD : RaftSettings.STORE).withSnapshotInterval(30));
        simulator = group.simulator;
        random = simulator.createRandom();
        simulator.setHaltListener(halt -> {
            if (!isInjected(halt)) {
                throw halt;
            }
        });
        simulator.getNetwork().setConditions(LinkConditions.LOCAL.withFaults(seed % 2 * 0.03, 300));
        runClient();

        for (int i = 0; i < FAULT_COUNT; i++) {
            injectFault(group.members.get(random.nextInt(3)));
            simulator.runFor(random.nextInt(1_500));
        }

        simulator.getNetwork().setConditions(LinkConditions.LOCAL);
        repairFaults();
        simulator.runFor(10_000);
        isLoadRunning = false;
        group.members.forEach(member -> member.host.losePower());
        repairFaults();
        group.awaitConvergence();
        group.commitCommands(1);
        group.awaitConvergence();
        group.members.forEach(this::assertNoForkWasReported);
    }

    /** A member may preserve only an interrupted download, or its log after a flipped bit. */
    private void assertNoForkWasReported(Member member) {
        assertThat(member.getDisk().listAllPaths())
                .filteredOn(path -> path.startsWith(PreservedDirectories.DIRECTORY))
                .map(path -> path.split("[/.]", -1)[1])
                .allMatch(name ->
                        name.endsWith("-download") || (name.endsWith("-damaged") && corruptedMembers.contains(member)));
    }

    private void runClient() {
        Member member = group.members.get(random.nextInt(3));
        if (member.host.isRunning()) {
            for (int count = random.nextInt(3); count > 0; count--) {
                group.submitCommand(member, random.nextInt(200) == 0 ? 20_000 : random.nextInt(8, 700));
            }
            checkReadBarrier(member);
        }
        simulator.schedule(random.nextInt(20), () -> {
            if (isLoadRunning) {
                runClient();
            }
        });
    }

    private void checkReadBarrier(Member member) {
        int expectedCount = group.getCommandCount();
        JournalStateMachine stateMachine = member.stateMachine;
        member.replica.awaitReadBarrier().thenRun(() -> {
            if (stateMachine.ids.size() < expectedCount) {
                group.failLater(member.getId() + " passed a read barrier without command " + expectedCount);
            }
        });
    }

    private void injectFault(Member member) throws IOException {
        switch (random.nextInt(18)) {
            case 0 -> member.host.crash();
            case 1 -> member.host.losePower();
            case 2 -> member.host.losePowerAtDiskOperation(random.nextInt(1, 60));
            case 3 -> group.members.forEach(each -> each.host.losePowerAtDiskOperation(random.nextInt(1, 6)));
            case 4 -> member.host.pause();
            case 5 -> simulator.getNetwork().isolate(member.getId()::equals);
            case 6 -> simulator.getNetwork().cutOneWay((sender, _) -> sender.equals(member.getId()));
            case 7 -> member.getDisk().setFull(true);
            case 8 -> backups.put(member, member.getDisk().copy());
            case 9 -> {
                member.host.setMaxBackgroundDelayMs(random.nextInt(1, 200));
                member.host.setSyncTimeMs(random.nextInt(3) * 20L);
            }
            case 10, 11 -> damageDisk(member);
            case 12 -> {
                if (member.host.isRunning()) {
                    member.replica.transferLeadership();
                }
            }
            default -> repairFaults();
        }
    }

    /** Damages one member at a time, since the loss of two disks may lose data. */
    private void damageDisk(Member member) throws IOException {
        if (damagedMember != null && !damagedMember.equals(member) && !damagedMember.isReady()) {
            return;
        }
        assertNoForkWasReported(member);
        damagedMember = member;
        member.host.crash();
        SimulatedDisk disk = member.getDisk();
        List<String> paths = disk.listAllPaths();
        String path = paths.isEmpty() ? null : paths.get(random.nextInt(paths.size()));
        if (random.nextBoolean() && path != null && disk.getSizeBytes(path) > 0) {
            corruptedMembers.add(member);
            disk.flipBit(path, random.nextLong(disk.getSizeBytes(path) * Byte.SIZE));
        } else if (random.nextBoolean() && backups.containsKey(member)) {
            member.host.replaceDisk(backups.get(member).copy());
        } else {
            member.host.wipeDisk();
        }
        startMember(member);
    }

    private void repairFaults() {
        simulator.getNetwork().healAll();
        for (Member member : group.members) {
            member.getDisk().setFull(false);
            member.host.resume();
            if (!member.host.isRunning()) {
                startMember(member);
            }
        }
    }

    private void startMember(Member member) {
        try {
            member.start();
        } catch (UncheckedIOException e) {
            if (!isInjected(e)) {
                throw e;
            }
            member.host.crash();
        }
    }

    private static boolean isInjected(Throwable failure) {
        IOException cause = Failures.findCause(failure, IOException.class);
        return cause != null
                && String.valueOf(cause.getMessage()).matches("No space left on device|the disk has no power");
    }
}
