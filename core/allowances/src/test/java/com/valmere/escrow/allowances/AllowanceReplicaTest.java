package com.valmere.escrow.allowances;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.Seeds;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two hubs publish one history in different batches, and a store's leader and follower fetch it. */
class AllowanceReplicaTest {
    private static final List<NodeId> HUBS = List.of(NodeId.ofHub(1, 1), NodeId.ofHub(2, 1));
    private static final NodeId LEADER = NodeId.ofStore(1, 1);
    private static final NodeId FOLLOWER = NodeId.ofStore(1, 2);

    private final Map<NodeId, AllowanceReplica> replicas = new HashMap<>();
    private final Map<Long, NavigableMap<Long, Long>> allowanceHistories = new HashMap<>();
    private final List<long[]> changedKeysByIndex = new ArrayList<>();
    private Simulator simulator;
    private RandomGenerator random;
    private long[] accountKeys;
    private boolean isPaced;
    private NodeId gateway = HUBS.getFirst();

    private void startChain(long seed, int accountCount) throws IOException {
        simulator = new Simulator(seed, 1);
        random = simulator.createRandom();
        accountKeys = random.longs(accountCount, 1L << 32, Long.MAX_VALUE)
                .map(key -> key + (1L << 60))
                .toArray();
        HUBS.forEach(hub ->
                replicas.put(hub, new AllowanceReplica(simulator.getHost(hub).start())));
        startStoreNode(LEADER);
        startStoreNode(FOLLOWER);
        changeAllowances(accountKeys);
        publishAtAllHubs();
    }

    private void startStoreNode(NodeId id) {
        AllowanceReplica replica = new AllowanceReplica(simulator.getHost(id).start());
        replica.subscribe(
                1,
                1,
                () -> id.equals(LEADER)
                        ? new Subscription.Sources(gateway, List.of(FOLLOWER), isPaced)
                        : new Subscription.Sources(LEADER, List.of()));
        replicas.put(id, replica);
    }

    private void changeAllowances(long[] keys) {
        changedKeysByIndex.add(keys);
        for (long key : keys) {
            allowanceHistories
                    .computeIfAbsent(key, _ -> new TreeMap<>(Map.of(0L, 0L)))
                    .put((long) changedKeysByIndex.size(), random.nextLong(26) * 20);
        }
    }

    private long[] pickAccounts(int count) {
        return random.ints(count, 0, accountKeys.length)
                .mapToLong(index -> accountKeys[index])
                .toArray();
    }

    private void publish(NodeId hub) throws IOException {
        int fromIndex = (int) replicas.get(hub).getLedgerIndex(1);
        long[] keys = changedKeysByIndex.stream()
                .skip(fromIndex)
                .flatMapToLong(Arrays::stream)
                .distinct()
                .toArray();
        long[] allowances = Arrays.stream(keys)
                .map(key -> allowanceHistories.get(key).lastEntry().getValue())
                .toArray();
        simulator.await(replicas.get(hub)
                .append(1, 0, SegmentEncoder.encode(1, fromIndex, changedKeysByIndex.size(), keys, allowances)));
    }

    private void publishAtAllHubs() throws IOException {
        for (NodeId hub : HUBS) {
            publish(hub);
        }
    }

    private void assertNoAllowanceIsOlderThanIndex(NodeId node, long[] keys) {
        for (long key : keys) {
            long allowance = replicas.get(node).getAllowance(key);
            NavigableMap<Long, Long> history = allowanceHistories.get(key);
            long oldestIndex = history.floorKey(replicas.get(node).getLedgerIndex(1));
            assertThat(history.tailMap(oldestIndex).values()).contains(allowance);
        }
    }

    private AtomicLong countBytesFromHubs() {
        AtomicLong sentSizeBytes = new AtomicLong();
        simulator.getNetwork().addFilter((sender, _, _, payload) -> {
            sentSizeBytes.addAndGet(HUBS.contains(sender) ? payload.size() : 0);
            return true;
        });
        return sentSizeBytes;
    }

    private void awaitCurrentIndex(NodeId node) {
        simulator.runUntil(() -> replicas.get(node).getLedgerIndex(1) == changedKeysByIndex.size(), 600_000);
    }

    @Test
    void pagesOfAHigherIncarnationReplaceATableThatIsAhead() throws IOException {
        startChain(1, 100);
        changeAllowances(accountKeys);
        publishAtAllHubs();
        awaitCurrentIndex(FOLLOWER);

        simulator.await(replicas.get(gateway)
                .append(1, 7, SegmentEncoder.encode(1, 0, 1, new long[] {accountKeys[0]}, new long[] {999})));
        simulator.runFor(10_000);
        gateway = HUBS.getLast();
        simulator.getHost(LEADER).crash();
        startStoreNode(LEADER);
        changeAllowances(accountKeys);
        publish(gateway);
        simulator.runFor(10_000);

        for (NodeId node : List.of(LEADER, FOLLOWER)) {
            assertThat(replicas.get(node).getIncarnation(1)).isEqualTo(7);
            assertThat(Arrays.stream(accountKeys)
                            .map(replicas.get(node)::getAllowance)
                            .sum())
                    .isEqualTo(999);
        }
    }

    private void injectFault(NodeId node) throws IOException {
        SimulatedHost host = simulator.getHost(node);
        SimulatedDisk disk = host.getDisk();
        switch (random.nextInt(60)) {
            case 0 -> host.losePower();
            case 1, 2 -> host.losePowerAtDiskOperation(1 + random.nextInt(30));
            case 3 -> disk.setFull(true);
            case 4, 5, 6, 7, 8, 9 -> disk.setFull(false);
            case 10 -> {
                for (String path : disk.listAllPaths()) {
                    if (disk.getSizeBytes(path) > 0 && random.nextInt(3) == 0) {
                        disk.flipBit(path, random.nextLong(disk.getSizeBytes(path) * Byte.SIZE));
                    }
                }
            }
            default -> {}
        }
    }

    static LongStream listSeeds() {
        return Seeds.selectSeeds(1, 4);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void allowancesNeverPrecedeTheIndexUnderFaults(long seed) throws IOException {
        startChain(seed, 45_000);
        simulator
                .getNetwork()
                .setConditions(LinkConditions.LOCAL.withRoundTripMs(200).withFaults(0.1, 3_000));
        for (int step = 0; step < 500; step++) {
            changeAllowances(pickAccounts(random.nextInt(20) == 0 ? 3_000 : random.nextInt(20)));
            publish(HUBS.get(random.nextInt(2)));
            gateway = HUBS.get(random.nextInt(2));
            injectFault(random.nextBoolean() ? LEADER : FOLLOWER);
            simulator.runFor(random.nextInt(1_000));
            for (NodeId node : List.of(LEADER, FOLLOWER)) {
                if (!simulator.getHost(node).isRunning()) {
                    startStoreNode(node);
                }
                assertNoAllowanceIsOlderThanIndex(node, pickAccounts(3));
            }
        }
        publishAtAllHubs();
        for (NodeId node : List.of(LEADER, FOLLOWER)) {
            simulator.getHost(node).losePower();
            simulator.getHost(node).getDisk().setFull(false);
            startStoreNode(node);
        }
        awaitCurrentIndex(FOLLOWER);
        assertNoAllowanceIsOlderThanIndex(FOLLOWER, pickAccounts(2_000));
    }

    @Test
    void transferResumesAcrossCutsAndHubs() throws IOException {
        startChain(1, 200_000);
        simulator.getNetwork().setConditions(LinkConditions.LOCAL.withRoundTripMs(600));
        AtomicLong sentSizeBytes = countBytesFromHubs();
        for (NodeId hub : HUBS.reversed()) {
            simulator.runFor(1_200);
            SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(HUBS::contains);
            simulator.runFor(5_000);
            gateway = hub;
            cut.heal();
        }
        assertThat(replicas.get(LEADER).getLedgerIndex(1)).isZero();
        awaitCurrentIndex(LEADER);

        assertThat(sentSizeBytes.get()).isLessThan(accountKeys.length * 11L);
        assertNoAllowanceIsOlderThanIndex(LEADER, pickAccounts(2_000));
    }

    @Test
    void aStoreThatLagsIntoAMergedFileFetchesOnlyWhatItLacks() throws IOException {
        startChain(1, 20_000);
        for (int round = 0; round < 8; round++) {
            awaitCurrentIndex(LEADER);
            SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(HUBS::contains);
            for (int step = 0; step < 100; step++) {
                changeAllowances(pickAccounts(100));
                publishAtAllHubs();
            }
            AtomicLong sentSizeBytes = countBytesFromHubs();
            cut.heal();
            awaitCurrentIndex(LEADER);

            assertThat(sentSizeBytes.get()).isLessThan(100 * 100 * 11L);
            assertNoAllowanceIsOlderThanIndex(LEADER, pickAccounts(200));
        }
    }

    @Test
    void aStoreMergesABurstOfSegmentsOnlyLater() throws IOException {
        startChain(1, 20_000);
        awaitCurrentIndex(FOLLOWER);
        for (int step = 0; step < 400; step++) {
            changeAllowances(Arrays.copyOfRange(accountKeys, step * 10, step * 10 + 10));
            publish(LEADER);
        }
        awaitCurrentIndex(FOLLOWER);
        simulator.runFor(20_000);
        assertThat(countFiles(LEADER)).isEqualTo(13);
        assertThat(countFiles(FOLLOWER)).isEqualTo(13);

        simulator.runFor(70_000);

        for (NodeId node : List.of(LEADER, FOLLOWER)) {
            assertThat(countFiles(node)).isLessThanOrEqualTo(7);
            assertNoAllowanceIsOlderThanIndex(node, Arrays.copyOf(accountKeys, 4_100));
        }
    }

    private int countFiles(NodeId node) {
        return simulator.getHost(node).getDisk().listAllPaths().size();
    }

    @ParameterizedTest
    @ValueSource(ints = {40_000, 8_000, 4_000})
    void aSlowLinkCarriesEachPageOnce(int bytesPerSecond) throws IOException {
        startChain(1, 100_000);
        awaitCurrentIndex(LEADER);
        simulator
                .getNetwork()
                .setConditions((sender, _) -> HUBS.contains(sender)
                        ? LinkConditions.LOCAL.withBytesPerSecond(bytesPerSecond)
                        : LinkConditions.LOCAL);
        AtomicLong sentSizeBytes = countBytesFromHubs();

        changeAllowances(accountKeys);
        publishAtAllHubs();
        awaitCurrentIndex(LEADER);

        assertThat(sentSizeBytes.get()).isLessThan(accountKeys.length * 8L);
    }

    @Test
    void aStoreIsLimitedOnlyByItsLinkOnceItIsNoLongerPaced() throws IOException {
        isPaced = true;
        startChain(1, 600_000);
        simulator.runFor(1_000);
        assertThat(replicas.get(LEADER).getLedgerIndex(1)).isZero();

        isPaced = false;
        simulator.runFor(2_000);

        assertThat(replicas.get(FOLLOWER).getLedgerIndex(1)).isOne();
    }

    @Test
    void aPacedStoreFetchesAtALimitedRate() throws IOException {
        isPaced = true;
        startChain(1, 600_000);
        AtomicLong sentSizeBytes = countBytesFromHubs();

        simulator.runFor(3_000);

        assertThat(sentSizeBytes.get()).isBetween(1_500_000L, 2_300_000L);
        awaitCurrentIndex(FOLLOWER);
        assertNoAllowanceIsOlderThanIndex(FOLLOWER, pickAccounts(200));
    }

    @Test
    void aFollowerGetsOneMessageForEachResponseOfTheHub() throws IOException {
        startChain(1, 200_000);
        AtomicInteger messageCount = new AtomicInteger();
        simulator.getNetwork().addFilter((sender, recipient, _, payload) -> {
            messageCount.addAndGet(sender.equals(LEADER) && recipient.equals(FOLLOWER) && payload.size() > 100 ? 1 : 0);
            return true;
        });

        awaitCurrentIndex(FOLLOWER);

        assertThat(messageCount.get()).isBetween(1, (int) Math.ceilDiv(accountKeys.length * 8L, 256 << 10));
    }

    @Test
    void aResponseForSeveralShardsTakesOneBackgroundTask() throws IOException {
        int shardCount = 8;
        simulator = new Simulator(1, shardCount);
        AllowanceReplica hub = new AllowanceReplica(simulator.getHost(gateway).start());
        long[] keys = simulator.createRandom().longs(20_000, 1L << 60, 1L << 61).toArray();
        for (int shard = 1; shard <= shardCount; shard++) {
            int currentShard = shard;
            long[] shardKeys = Arrays.stream(keys)
                    .filter(key -> Keys.getShard(key, shardCount) == currentShard)
                    .toArray();
            long[] allowances =
                    Arrays.stream(shardKeys).map(key -> 1 + key % 100).toArray();
            simulator.await(hub.append(shard, 0, SegmentEncoder.encode(shardCount, 0, 1, shardKeys, allowances)));
        }
        NodeContext context = simulator.getHost(LEADER).start();
        AtomicInteger taskCount = new AtomicInteger();
        InvocationHandler countTasks = (_, method, arguments) -> {
            taskCount.addAndGet(method.getName().equals("runInBackground") ? 1 : 0);
            return method.invoke(context.loop(), arguments);
        };
        AllowanceReplica store = new AllowanceReplica(new NodeContext(
                LEADER,
                shardCount,
                context.timeouts(),
                (EventLoop) Proxy.newProxyInstance(
                        EventLoop.class.getClassLoader(), new Class<?>[] {EventLoop.class}, countTasks),
                context.network(),
                context.disk(),
                context.random(),
                context.metrics()));

        store.subscribe(1, shardCount, () -> new Subscription.Sources(gateway, List.of()));
        simulator.runFor(5_000);

        assertThat(taskCount).hasValue(1);
        Arrays.stream(keys)
                .limit(200)
                .forEach(key -> assertThat(store.getAllowance(key)).isEqualTo(1 + key % 100));
    }

    @Test
    void wipedLeaderRecoversFromFollowerDuringCut() throws IOException {
        startChain(1, 1_000);
        awaitCurrentIndex(FOLLOWER);
        simulator.getNetwork().isolate(HUBS::contains);
        simulator.getHost(LEADER).crash();
        simulator.getHost(LEADER).wipeDisk();
        startStoreNode(LEADER);
        awaitCurrentIndex(LEADER);

        assertNoAllowanceIsOlderThanIndex(LEADER, accountKeys);
    }

    @Test
    void clearCompletesOnlyOnceTheFilesAreDeleted() throws IOException {
        simulator = new Simulator(1, 1);
        NodeContext context = simulator.getHost(LEADER).start();
        AtomicInteger deletionCount = new AtomicInteger();
        InvocationHandler failFirstDeletion = (_, method, arguments) -> {
            if (method.getName().equals("delete") && deletionCount.incrementAndGet() == 1) {
                throw new IOException("injected failure");
            }
            return method.invoke(context.disk(), arguments);
        };
        Disk disk = (Disk)
                Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, failFirstDeletion);
        ShardAllowances directory =
                new ShardAllowances(context.loop(), 1, new SegmentLog(disk, 1, MergeSettings.STORE), () -> 0);
        simulator.await(directory.append(0, SegmentEncoder.encode(1, 0, 7, new long[] {1L << 32}, new long[] {500})));
        assertThat(disk.listFiles()).isNotEmpty();

        simulator.await(directory.clear());

        assertThat(disk.listFiles()).isEmpty();
    }
}
