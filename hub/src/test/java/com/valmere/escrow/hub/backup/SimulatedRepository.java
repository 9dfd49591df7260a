package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.HubBackup;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Assertions;

/** A repository in memory that can be slow, full or down. A request takes effect even if its node has crashed meanwhile. */
public final class SimulatedRepository implements BackupRepository, RepositoryConnector {
    public static final String URL = "file:/backup";
    public static final String CHAIN_ID = "simulated";

    private final Simulator simulator;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Map<String, SimulatedRepository> otherRepositories = new HashMap<>();
    private final Set<EventLoop> unreachableLoops = new HashSet<>();
    private boolean hangsUnreachableTasks;
    private long delayMs = 2;
    private boolean isDown;
    private boolean isFull;
    private BooleanSupplier failsTask = () -> false;
    private Consumer<String> readListener = _ -> {};
    private boolean overwritesProbes;
    private boolean losesResponses;

    public SimulatedRepository(Simulator simulator) {
        this.simulator = simulator;
    }

    /** Returns the settings of hubs whose {@code node.json} names this repository. */
    public BackupSettings getSettings() {
        return new BackupSettings(CHAIN_ID, new BackupLocation(URL, null, CHAIN_ID), this);
    }

    /** Returns the settings of hubs that have no backup until it is enabled. */
    public BackupSettings getUnconfiguredSettings() {
        return new BackupSettings(CHAIN_ID, null, this);
    }

    /** Sets the duration of a task, however many requests it has. */
    public void setDelayMs(long newDelayMs) {
        delayMs = newDelayMs;
    }

    public void setDown(boolean newIsDown) {
        isDown = newIsDown;
    }

    /** Makes the tasks of the process with {@code loop} fail, or never end. */
    public void disconnectNode(EventLoop loop, boolean hangs) {
        unreachableLoops.add(loop);
        hangsUnreachableTasks = hangs;
    }

    /** Makes every creation of a probe succeed, as on a server that ignores {@code If-None-Match}. */
    public void setOverwritesProbes(boolean newOverwritesProbes) {
        overwritesProbes = newOverwritesProbes;
    }

    /** Sets the listener that gets each key before its read. */
    public void setReadListener(Consumer<String> listener) {
        readListener = listener;
    }

    /** Makes each task fail with this probability. */
    public void setFailureProbability(double probability) {
        RandomGenerator random = simulator.createRandom();
        failsTask = () -> random.nextDouble() < probability;
    }

    public void setFull(boolean newIsFull) {
        isFull = newIsFull;
    }

    /** Makes each creation fail after it has taken effect. */
    public void setLosesResponses(boolean newLosesResponses) {
        losesResponses = newLosesResponses;
    }

    /** Returns the live objects, which a test may damage. */
    public NavigableMap<String, byte[]> getObjects() {
        return objects;
    }

    /** Does what the first leader does, for a test without one. */
    public void createHeader() throws IOException {
        VerifiedRepository.openOrCreate(this, CHAIN_ID, simulator.getShardCount(), 1);
    }

    /** Does what {@code escrow backup verify} does for one shard. */
    public HubBackup.ShardSummary verifyShard(int shard) throws IOException {
        HubBackup backup = new HubBackup(verifyHeader(), shard, false);
        backup.requireComplete();
        return backup.getSummary();
    }

    /** Does what {@code escrow backup restore} and each {@code escrow host restore} do. The shard's nodes must be stopped. */
    public void restoreShard(int shard, boolean isLossy) throws IOException {
        sealShard(shard, isLossy);
        for (NodeId node : NodeId.ofHub(1, shard).getGroupMembers()) {
            simulator.getHost(node).wipeDisk();
            HubBackup.restoreNode(verifyHeader(), simulator.getHost(node).getDisk(), node, Assertions::fail);
        }
    }

    public void sealShard(int shard, boolean isLossy) throws IOException {
        long nowMs = simulator.getHost(NodeId.ofHub(1, shard)).getWallTimeMs();
        new HubBackup(verifyHeader(), shard, true).seal(isLossy, nowMs, simulator.createRandom());
    }

    /** Makes {@code url} name {@code repository}. */
    public void mountRepository(String url, SimulatedRepository repository) {
        otherRepositories.put(url, repository);
    }

    /** Any other URL than {@link #URL} is another repository, which starts empty. */
    @Override
    public SimulatedRepository openRepository(BackupLocation location) {
        return location.url().equals(URL) && !otherRepositories.containsKey(URL)
                ? this
                : otherRepositories.computeIfAbsent(location.url(), _ -> new SimulatedRepository(simulator));
    }

    @Override
    public <T> CompletableFuture<T> runTask(EventLoop loop, Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        if (unreachableLoops.contains(loop)) {
            if (!hangsUnreachableTasks) {
                loop.schedule(delayMs, () -> result.completeExceptionally(new IOException("No route to host")));
            }
            return result;
        }
        long halfDelayMs = delayMs / 2;
        simulator.schedule(halfDelayMs, () -> {
            try {
                if (failsTask.getAsBoolean()) {
                    throw new IOException("503 SlowDown");
                }
                T value = task.call();
                loop.schedule(halfDelayMs, () -> result.complete(value));
            } catch (Exception e) {
                loop.schedule(halfDelayMs, () -> result.completeExceptionally(e));
            }
        });
        return result;
    }

    @Override
    public boolean createIfAbsent(String key, byte[] content) throws IOException {
        requireUp();
        if (isFull) {
            throw new IOException("cannot write " + key + ": No space left on device");
        }
        boolean isCreated = objects.putIfAbsent(key, content.clone()) == null;
        if (losesResponses) {
            throw new IOException("cannot write " + key + ": Connection reset");
        }
        return isCreated || (overwritesProbes && key.startsWith("probes/"));
    }

    @Override
    public byte[] read(String key) throws IOException {
        requireUp();
        readListener.accept(key);
        byte[] content = objects.get(key);
        return content == null ? null : content.clone();
    }

    @Override
    public List<String> list(String prefix, String startAfter) throws IOException {
        requireUp();
        return objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
                .filter(key -> key.compareTo(startAfter) > 0)
                .toList();
    }

    @Override
    public void delete(String key) throws IOException {
        requireUp();
        objects.remove(key);
    }

    private VerifiedRepository verifyHeader() throws IOException {
        return VerifiedRepository.open(this, CHAIN_ID, simulator.getShardCount());
    }

    private void requireUp() throws IOException {
        if (isDown) {
            throw new IOException("the repository is down: Connection refused");
        }
    }
}
