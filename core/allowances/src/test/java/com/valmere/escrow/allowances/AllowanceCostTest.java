package com.valmere.escrow.allowances;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Bounds what the allowance table costs a store. {@code -Dallowances.accounts=12000000} prints the full chain's figures. */
class AllowanceCostTest {
    private static final int ACCOUNT_COUNT = Integer.getInteger("allowances.accounts", 200_000);
    private static final int SHARD_COUNT = 8;
    private static final int PHASE_SECONDS = 300;
    private static final NodeId GATEWAY = NodeId.ofHub(1, 1);
    private static final NodeId STORE = NodeId.ofStore(1, 1);

    private final Simulator simulator = new Simulator(1, SHARD_COUNT);
    private final RandomGenerator random = simulator.createRandom();
    private final AllowanceReplica hub =
            new AllowanceReplica(simulator.getHost(GATEWAY).start());
    private final AllowanceReplica store =
            new AllowanceReplica(simulator.getHost(STORE).start());
    private long ledgerIndex;
    private long linkSizeBytes;

    @Test
    void sparseAccountsCostUnderTenBytesEachAndPerChange() throws IOException {
        long[] accountKeys = LongStream.generate(() -> Keys.ofAccount(
                        random.nextInt(1, 10) + "%018d".formatted(random.nextLong(1_000_000_000_000_000_000L))))
                .limit(ACCOUNT_COUNT)
                .toArray();
        store.subscribe(1, SHARD_COUNT, () -> new Subscription.Sources(GATEWAY, List.of()));
        simulator.getNetwork().addFilter((_, _, _, payload) -> {
            linkSizeBytes += payload.size();
            return true;
        });
        publishChanges(accountKeys);
        awaitStore();
        System.out.printf("%d accounts: %d bytes on disk%n", ACCOUNT_COUNT, getDiskSizeBytes());
        assertThat(getDiskSizeBytes()).isLessThan(ACCOUNT_COUNT * 10L);

        // At 12 million accounts: none, a tenth and all of the peak's 51,000 sales a second with an account.
        for (int changesPerSecond : List.of(0, ACCOUNT_COUNT / 2_353, ACCOUNT_COUNT / 235)) {
            linkSizeBytes = 0;
            for (int second = 0; second < PHASE_SECONDS; second++) {
                publishChanges(random.ints(changesPerSecond, 0, ACCOUNT_COUNT)
                        .mapToLong(i -> accountKeys[i])
                        .distinct()
                        .toArray());
                simulator.runFor(1_000);
            }
            awaitStore();
            System.out.printf(
                    "%d changes/s: %d bytes/s on the link, %d bytes on disk%n",
                    changesPerSecond, linkSizeBytes / PHASE_SECONDS, getDiskSizeBytes());
            assertThat(linkSizeBytes / PHASE_SECONDS).isLessThan(1_500 + changesPerSecond * 10L);
        }
        printHeapSize();
    }

    private void publishChanges(long[] accountKeys) throws IOException {
        for (int shard = 1; shard <= SHARD_COUNT; shard++) {
            int owner = shard;
            long[] keys = Arrays.stream(accountKeys)
                    .filter(key -> Keys.getShard(key, SHARD_COUNT) == owner)
                    .toArray();
            long[] allowances =
                    random.longs(keys.length, 1, 26).map(level -> level * 20).toArray();
            simulator.await(hub.append(
                    shard, 0, SegmentEncoder.encode(SHARD_COUNT, ledgerIndex, ledgerIndex + 1, keys, allowances)));
        }
        ledgerIndex++;
    }

    private void awaitStore() {
        simulator.runUntil(() -> store.getLedgerIndex(SHARD_COUNT) == ledgerIndex);
    }

    private long getDiskSizeBytes() throws IOException {
        SimulatedDisk disk = simulator.getHost(STORE).getDisk();
        long sizeBytes = 0;
        for (String path : disk.listAllPaths()) {
            sizeBytes += disk.getSizeBytes(path);
        }
        return sizeBytes;
    }

    private void printHeapSize() {
        simulator.getHost(STORE).crash();
        long usedBytesBefore = measureUsedHeapBytes();
        AllowanceReplica reloaded =
                new AllowanceReplica(simulator.getHost(STORE).start());
        System.out.printf("%d bytes of heap%n", measureUsedHeapBytes() - usedBytesBefore);
        assertThat(reloaded.getLedgerIndex(SHARD_COUNT)).isEqualTo(ledgerIndex);
    }

    private static long measureUsedHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
