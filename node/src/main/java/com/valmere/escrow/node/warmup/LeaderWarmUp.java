package com.valmere.escrow.node.warmup;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.router.Router;
import com.valmere.escrow.store.StoreNode;
import com.valmere.escrow.transport.NettyEventLoop;
import com.valmere.escrow.transport.security.Authenticator;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a leader's whole sale path once in a follower's process. Without it, a new leader interprets that path, and its
 * sales take several times as long. See journal/leader-warm-up.md.
 */
public final class LeaderWarmUp {
    /** The thread whose log messages concern the warm-up's nodes, and not the node of the process. */
    public static final String LOOP_THREAD_NAME = "warm-up-loop";

    /** Takes a method that runs once a sale through both compilers. */
    private static final int OPTIMIZED_SALE_COUNT = 3_000;

    /** Takes a method that runs in every third sale through the first compiler, which a dense host starts after 32 calls. */
    private static final int UNOPTIMIZED_SALE_COUNT = 100;

    private static final int OPTIMIZING_TIER = 4;

    /** A store that does not sell needs no warm-up, and a start stays cheap. */
    private static final int START_EVENT_COUNT = 100;

    /** A sale after a pause finds the CPU caches cold, and costs several times as much as the next ones. */
    private static final int BURST_SALE_COUNT = 10;

    /** The pause after a burst, as a multiple of its duration. */
    private static final int PAUSE_FACTOR = 2;

    /** Added on a busy machine, where a low priority does not protect the nodes of other scheduling groups. */
    private static final Duration BUSY_PAUSE = Duration.ofMillis(500);

    private static final Path LOAD_FILE = Path.of("/proc/loadavg");

    private static final long CHECK_INTERVAL_MS = 1_000;
    private static final Duration ELECTION_POLL_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_ELECTION_POLL_COUNT = 600;
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderWarmUp.class);

    private final StoreNode node;
    private final Supplier<Authenticator> authenticator;
    private final boolean isTls;
    private final EventLoop.Timer timer;
    private long initialPosition = Long.MAX_VALUE;

    private LeaderWarmUp(EventLoop loop, StoreNode node, Supplier<Authenticator> authenticator, boolean isTls) {
        this.node = node;
        this.authenticator = authenticator;
        this.isTls = isTls;
        this.timer = loop.scheduleRepeatedly(CHECK_INTERVAL_MS, this::startIfDue);
    }

    /** Call it on {@code loop}, which runs {@code node}. {@code isTls} is whether tills use HTTPS. */
    public static void schedule(EventLoop loop, StoreNode node, Supplier<Authenticator> authenticator, boolean isTls) {
        new LeaderWarmUp(loop, node, authenticator, isTls);
    }

    /** Blocks for {@code saleCount} sales, and returns how many were accepted. */
    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
    static int sellBaskets(Authenticator authenticator, boolean isTls, int saleCount)
            throws IOException, InterruptedException {
        CompletableFuture<Void> halted = new CompletableFuture<>();
        try (NettyEventLoop loop =
                new NettyEventLoop(LOOP_THREAD_NAME, 1, 1, (_, cause) -> halted.completeExceptionally(cause))) {
            loop.execute(() -> Thread.currentThread().setPriority(Thread.MIN_PRIORITY));
            WarmUpTill till = new WarmUpTill(loop, startStore(loop), authenticator, isTls);
            int acceptedCount = 0;
            for (int sequence = 0; sequence < saleCount && !halted.isDone(); ) {
                long startNs = System.nanoTime();
                for (int end = Math.min(sequence + BURST_SALE_COUNT, saleCount); sequence < end; sequence++) {
                    acceptedCount += till.sellBasket(sequence) == OperationType.SALE.getSuccessStatus() ? 1 : 0;
                }
                pauseAfterBurst(System.nanoTime() - startNs);
            }
            if (halted.isDone()) {
                throw new IOException("a node of the warm-up has halted", halted.exceptionNow());
            }
            return acceptedCount;
        }
    }

    private static void pauseAfterBurst(long burstDurationNs) throws IOException, InterruptedException {
        TimeUnit.NANOSECONDS.sleep(PAUSE_FACTOR * burstDurationNs);
        if (Files.exists(LOAD_FILE)
                && isMachineBusy(
                        Files.readString(LOAD_FILE), Runtime.getRuntime().availableProcessors())) {
            Thread.sleep(BUSY_PAUSE);
        }
    }

    /** Returns whether the runnable threads in {@code loadLine}, without the caller, take more than half of the cores. */
    static boolean isMachineBusy(String loadLine, int coreCount) {
        int runnableCount = Integer.parseInt(loadLine.split("[ /]", -1)[3]);
        return runnableCount - 1 > coreCount / 2;
    }

    private static int getSaleCount() {
        String highestTier = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("TieredStopAtLevel")
                .getValue();
        return Integer.parseInt(highestTier) < OPTIMIZING_TIER ? UNOPTIMIZED_SALE_COUNT : OPTIMIZED_SALE_COUNT;
    }

    private static Router startStore(EventLoop loop) throws IOException, InterruptedException {
        WarmUpStore store =
                CompletableFuture.supplyAsync(() -> new WarmUpStore(loop), loop).join();
        for (int i = 0; i < MAX_ELECTION_POLL_COUNT; i++) {
            Thread.sleep(ELECTION_POLL_INTERVAL);
            Router router = CompletableFuture.supplyAsync(store::createLeaderRouter, loop)
                    .join();
            if (router != null) {
                return router;
            }
        }
        throw new IOException("the store of the warm-up has elected no leader, or received no catalog");
    }

    private void startIfDue() {
        if (!node.isReady()) {
            return;
        }
        long position = node.getState().getLog().getPosition();
        initialPosition = Math.min(initialPosition, position);
        if (position - initialPosition >= START_EVENT_COUNT) {
            timer.cancel();
            if (!node.isLeader()) {
                Thread.ofPlatform().name("warm-up-till").daemon().start(this::runWarmUp);
            }
        }
    }

    private void runWarmUp() {
        try {
            LOGGER.info(
                    "warmed up the leader's code with {} sales in memory",
                    sellBaskets(authenticator.get(), isTls, getSaleCount()));
        } catch (IOException | InterruptedException | RuntimeException e) {
            LOGGER.warn("the warm-up failed, so this node's first sales as a leader will be slower", e);
        }
    }
}
