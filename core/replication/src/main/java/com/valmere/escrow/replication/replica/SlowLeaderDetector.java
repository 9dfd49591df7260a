package com.valmere.escrow.replication.replica;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.gate.RejoinGate;
import com.valmere.escrow.replication.wire.LatencyRequest;
import com.valmere.escrow.replication.wire.LatencyResponse;
import com.valmere.escrow.runtime.Backoff;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.DecayingValue;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.LatencyComparison;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Demotes a leader whose link is slow or lossy, or whose process often stalls. A leader cannot distinguish its own delays
 * from its followers', so after a delay it asks each follower to compare it with the other. Rounds continue until their
 * score either reaches the threshold or returns to zero. On a machine that delays all nodes alike, the followers'
 * incidents lower the score, and raise the threshold of the next minutes' measurements.
 *
 * <p>A store's leader is also demoted by the sum of the last minutes' rounds, which shows a machine that is only somewhat slower.
 *
 * <p>A delay does not count if the leader's own work explains it, because any successor would inherit that work.
 *
 * <p>A demoted node repeats the rounds until several in sequence find it healthy. No safety property depends on this
 * class. Confined to the event loop.
 */
final class SlowLeaderDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(SlowLeaderDetector.class);
    private static final int PROBE_COUNT = 40;
    private static final long PROBE_INTERVAL_MS = 10;
    private static final long ROUND_TIMEOUT_MS = 1_500;

    /** Consecutive late responses count once for each 100 ms, so that one garbage collection decides nothing. */
    private static final int PROBES_PER_INCIDENT = 10;

    private static final int DEMOTION_SCORE = 10;
    private static final int REFERENCE_INCIDENT_WEIGHT = 3;
    private static final int LONG_RUN_DEMOTION_SCORE = 20;
    private static final int LONG_RUN_REFERENCE_WEIGHT = 2;
    private static final long NOISE_HALF_LIFE_MS = 60_000;
    private static final double MAX_NOISE_SCORE = 25;

    /** What that score adds to a long delay. Otherwise the rounds are a third of the messages on a busy machine. */
    private static final long MAX_NOISE_DELAY_MS = 20;

    private static final long DELAY_COUNT_HALF_LIFE_MS = 500;
    private static final int SUSTAINED_DELAY_COUNT = 8;
    private static final long MIN_MEASUREMENT_INTERVAL_MS = 125;
    private static final long MAX_MEASUREMENT_INTERVAL_MS = 16_000;
    /**
     * The mean pause after a measurement that ends with late followers. A round costs as much CPU time as 40 sales, so on
     * saturated hosts the rounds of all groups would cause the delays that start the next ones.
     */
    private static final long NOISY_ROUND_PAUSE_MS = 3_000;

    private static final long MIN_DEMOTION_INTERVAL_MS = 15_000;
    private static final long MAX_DEMOTION_INTERVAL_MS = 600_000;

    /** A new leader's warm-up, in multiples of the maximum leader timeout. */
    private static final int WARM_UP_FACTOR = 3;

    private static final long RECOVERY_ROUND_INTERVAL_MS = 3_000;
    private static final int RECOVERY_ROUND_COUNT = 6;

    /** @param successors the peers that the round has measured */
    private record Round(int score, List<NodeId> successors) {}

    private final NodeContext context;
    private final EventLoop networkLoop;
    private final RaftSettings settings;
    private final Replica<?> replica;
    private final RejoinGate gate;
    private final Rpc<LatencyRequest, LatencyResponse> rpc;
    private final Backoff shortDelayBackoff;
    private final Backoff longDelayBackoff;
    private final Backoff demotionBackoff;
    private final Backoff sustainedDelayBackoff;
    private final DecayingValue longDelayCount;
    private final DecayingValue noiseScore;

    /** Unlike a measurement's score, it keeps its negative values, so equal machines move it away from the threshold. */
    private final DecayingValue longRunScore;

    private CompletableFuture<Void> measurement = CompletableFuture.completedFuture(null);
    private int remainingRecoveryRounds;
    private long submittedBytes;
    private long pauseEndTimeMs = Long.MIN_VALUE;

    SlowLeaderDetector(
            NodeContext context, EventLoop networkLoop, RaftSettings settings, Replica<?> replica, RejoinGate gate) {
        this.context = context;
        this.networkLoop = networkLoop;
        this.settings = settings;
        this.replica = replica;
        this.gate = gate;
        this.shortDelayBackoff =
                new Backoff(context.loop(), MIN_MEASUREMENT_INTERVAL_MS, 4 * MAX_MEASUREMENT_INTERVAL_MS);
        this.longDelayBackoff = new Backoff(context.loop(), MIN_MEASUREMENT_INTERVAL_MS, MAX_MEASUREMENT_INTERVAL_MS);
        this.sustainedDelayBackoff =
                new Backoff(context.loop(), MIN_MEASUREMENT_INTERVAL_MS, MAX_MEASUREMENT_INTERVAL_MS / 4);
        this.longDelayCount = new DecayingValue(context.loop(), DELAY_COUNT_HALF_LIFE_MS);
        this.noiseScore = new DecayingValue(context.loop(), NOISE_HALF_LIFE_MS);
        this.longRunScore = new DecayingValue(context.loop(), NOISE_HALF_LIFE_MS);
        this.demotionBackoff = new Backoff(context.loop(), MIN_DEMOTION_INTERVAL_MS, MAX_DEMOTION_INTERVAL_MS);
        this.rpc = new Rpc<>(context, Channel.PEER_LATENCY, LatencyRequest.parser(), LatencyResponse.parser());
        rpc.serve((caller, _) -> measureCaller(caller));
    }

    boolean isDemoted() {
        return remainingRecoveryRounds > 0;
    }

    void recordCommand(int sizeBytes) {
        submittedBytes += sizeBytes;
    }

    /**
     * Starts the warm-up: a new leader runs uncompiled code and receives its predecessor's unanswered requests, as any
     * successor would.
     */
    void handleTakeover() {
        longRunScore.setValue(0);
        pauseEndTimeMs = context.loop().getMonotonicTimeMs() + WARM_UP_FACTOR * settings.maxLeaderTimeoutMs();
    }

    void handleLeaderDelay(long delayMs) {
        if (context.loop().getMonotonicTimeMs() < pauseEndTimeMs) {
            return;
        }
        Backoff backoff = classifyDelay(delayMs);
        if (measurement.isDone() && replica.isLeader() && backoff.hasElapsed() && demotionBackoff.hasElapsed()) {
            measurement = continueMeasurement(0).thenRun(backoff::startDelay);
        }
    }

    void markDemoted() {
        if (!isDemoted()) {
            scheduleRecoveryRound();
        }
        remainingRecoveryRounds = RECOVERY_ROUND_COUNT;
    }

    /** Each severity has its own backoff, so that a busy machine's ordinary delays do not postpone a fault's measurement. */
    private Backoff classifyDelay(long delayMs) {
        if (delayMs < 2 * settings.slowResponseMs() + MAX_NOISE_DELAY_MS * noiseScore.getValue() / MAX_NOISE_SCORE) {
            return shortDelayBackoff;
        }
        longDelayCount.setValue(longDelayCount.getValue() + 1);
        return longDelayCount.getValue() >= SUSTAINED_DELAY_COUNT ? sustainedDelayBackoff : longDelayBackoff;
    }

    private CompletableFuture<Void> continueMeasurement(int previousScore) {
        return runRound().thenCompose(round -> {
            int score = previousScore + round.score();
            if (score <= -REFERENCE_INCIDENT_WEIGHT) {
                pauseEndTimeMs = context.loop().getMonotonicTimeMs()
                        + context.random().nextLong(NOISY_ROUND_PAUSE_MS / 2, NOISY_ROUND_PAUSE_MS * 3 / 2);
            }
            if (!replica.isLeader()) {
                return CompletableFuture.completedFuture(null);
            }
            if (score >= DEMOTION_SCORE + noiseScore.getValue() || isSlowInLongRun()) {
                return demoteLeader(round.successors());
            }
            return score > 0 ? continueMeasurement(score) : CompletableFuture.completedFuture(null);
        });
    }

    /** A shard's handover delays the borrows of every store, which outweighs so small a difference. */
    private boolean isSlowInLongRun() {
        return context.id().role() == NodeId.Role.STORE && longRunScore.getValue() >= LONG_RUN_DEMOTION_SCORE;
    }

    private CompletableFuture<Void> demoteLeader(List<NodeId> successors) {
        longRunScore.setValue(0);
        LOGGER.warn("{} hands leadership over, because it responds more slowly than its followers", context.id());
        markDemoted();
        return replica.transferLeadership(successors::contains).thenRun(() -> {
            if (!replica.isLeader()) {
                demotionBackoff.startDelay();
            }
        });
    }

    private void scheduleRecoveryRound() {
        Futures.createTimer(context.loop(), RECOVERY_ROUND_INTERVAL_MS)
                .thenCompose(_ -> runRound())
                .thenAccept(round -> {
                    remainingRecoveryRounds = round.score() > 0 ? RECOVERY_ROUND_COUNT : remainingRecoveryRounds - 1;
                    if (isDemoted()) {
                        scheduleRecoveryRound();
                    }
                });
    }

    /** A peer that is down, or runs an earlier release, adds nothing. Each round costs 1, so a measurement ends. */
    private CompletableFuture<Round> runRound() {
        long initialBytes = submittedBytes;
        BusyPeriodMeter meter = new BusyPeriodMeter(context.loop(), networkLoop);
        Map<NodeId, List<Long>> delaysByReference = new LinkedHashMap<>();
        return Futures.awaitAll(context.id().getPeers().stream()
                        .map(peer -> rpc.call(peer, LatencyRequest.getDefaultInstance(), ROUND_TIMEOUT_MS)
                                .thenAccept(response ->
                                        delaysByReference.put(getThirdMember(peer), response.getDelaysMsList()))
                                .exceptionally(_ -> null)))
                .thenApply(_ -> {
                    long marginMs = Math.max(meter.finishMeasurement(), getMinMarginMs(submittedBytes - initialBytes));
                    int score = delaysByReference.values().stream()
                            .mapToInt(delaysMs -> scoreDelays(delaysMs, marginMs))
                            .sum();
                    return new Round(score - 1, List.copyOf(delaysByReference.keySet()));
                });
    }

    /** A response also waits behind large appends on its connection. */
    private long getMinMarginMs(long appendedBytes) {
        return appendedBytes > settings.maxBatchBytes() / 2
                ? settings.leaderTimeoutMs() / 2
                : settings.latencyMarginMs();
    }

    private CompletableFuture<LatencyResponse> measureCaller(NodeId caller) {
        return new LatencyComparison(PROBE_COUNT, PROBE_INTERVAL_MS, settings.leaderTimeoutMs())
                .compareNodes(context.loop(), caller, getThirdMember(caller), gate::pingPeer)
                .thenApply(delaysMs ->
                        LatencyResponse.newBuilder().addAllDelaysMs(delaysMs).build());
    }

    private NodeId getThirdMember(NodeId peer) {
        List<NodeId> peers = context.id().getPeers();
        return peers.getFirst().equals(peer) ? peers.getLast() : peers.getFirst();
    }

    private int scoreDelays(List<Long> delaysMs, long marginMs) {
        BitSet lateProbes = findProbes(delaysMs, delayMs -> delayMs >= marginMs);
        int incidentCount = countIncidents(lateProbes);
        if (lateProbes.cardinality() >= PROBE_COUNT * 2 / 3) {
            // Compared with such a node, the reference node's occasional delays are insignificant.
            return incidentCount;
        }
        int referenceCount = countIncidents(findProbes(delaysMs, delayMs -> -delayMs >= settings.latencyMarginMs()));
        int referenceScore = REFERENCE_INCIDENT_WEIGHT * referenceCount;
        if (referenceCount < PROBE_COUNT / PROBES_PER_INCIDENT || incidentCount > 0) {
            // Otherwise the reference node is down or slow, which is no measure of the background noise.
            noiseScore.setValue(Math.min(noiseScore.getValue() + referenceScore, MAX_NOISE_SCORE));
        }
        longRunScore.setValue(longRunScore.getValue() + incidentCount - LONG_RUN_REFERENCE_WEIGHT * referenceCount);
        return incidentCount - referenceScore;
    }

    private static BitSet findProbes(List<Long> delaysMs, LongPredicate isMatch) {
        return IntStream.range(0, delaysMs.size())
                .filter(index -> isMatch.test(delaysMs.get(index)))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private static int countIncidents(BitSet lateProbes) {
        int incidentCount = 0;
        for (int index = lateProbes.nextSetBit(0); index >= 0; incidentCount++) {
            index = lateProbes.nextSetBit(Math.min(lateProbes.nextClearBit(index), index + PROBES_PER_INCIDENT));
        }
        return incidentCount;
    }
}
