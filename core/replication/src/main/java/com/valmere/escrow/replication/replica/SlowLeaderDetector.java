package com.valmere.escrow.replication.replica;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.gate.RejoinGate;
import com.valmere.escrow.replication.wire.LatencyRequest;
import com.valmere.escrow.replication.wire.LatencyResponse;
import com.valmere.escrow.runtime.Backoff;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.DecayingValue;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.LatencyComparison;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Demotes a leader whose link is slow or lossy, or whose process often stalls. A leader cannot distinguish its own delays
 * from its followers', so after a delay it asks each follower to compare it with the other. Rounds continue until their
 * score either reaches the threshold or returns to zero. On a machine that delays all nodes alike, the followers'
 * incidents lower the score, and raise the threshold of the next minutes' measurements.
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
    private static final long NOISE_HALF_LIFE_MS = 60_000;
    private static final double MAX_NOISE_SCORE = 25;
    private static final long DELAY_COUNT_HALF_LIFE_MS = 500;
    private static final int SUSTAINED_DELAY_COUNT = 8;
    private static final long MIN_MEASUREMENT_INTERVAL_MS = 125;
    private static final long MAX_MEASUREMENT_INTERVAL_MS = 16_000;
    private static final long MIN_DEMOTION_INTERVAL_MS = 15_000;
    private static final long MAX_DEMOTION_INTERVAL_MS = 600_000;
    private static final long RECOVERY_ROUND_INTERVAL_MS = 3_000;
    private static final int RECOVERY_ROUND_COUNT = 6;

    /** @param successors the peers that the round has measured */
    private record Round(int score, List<NodeId> successors) {}

    private final NodeContext context;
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
    private CompletableFuture<Void> measurement = CompletableFuture.completedFuture(null);
    private int remainingRecoveryRounds;
    private long submittedBytes;

    SlowLeaderDetector(NodeContext context, RaftSettings settings, Replica<?> replica, RejoinGate gate) {
        this.context = context;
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
        this.demotionBackoff = new Backoff(context.loop(), MIN_DEMOTION_INTERVAL_MS, MAX_DEMOTION_INTERVAL_MS);
        this.rpc = new Rpc<>(context, Channel.PEER_LATENCY, LatencyRequest.parser(), LatencyResponse.parser());
        rpc.serve(this::measureCaller);
    }

    boolean isDemoted() {
        return remainingRecoveryRounds > 0;
    }

    void recordCommand(int sizeBytes) {
        submittedBytes += sizeBytes;
    }

    void handleLeaderDelay(long delayMs) {
        Backoff backoff = classifyDelay(delayMs);
        if (measurement.isDone() && replica.isLeader() && backoff.hasElapsed() && demotionBackoff.hasElapsed()) {
            measurement = continueMeasurement(0, settings.latencyMarginMs()).thenRun(backoff::startDelay);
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
        if (delayMs < 2 * settings.slowResponseMs()) {
            return shortDelayBackoff;
        }
        longDelayCount.setValue(longDelayCount.getValue() + 1);
        return longDelayCount.getValue() >= SUSTAINED_DELAY_COUNT ? sustainedDelayBackoff : longDelayBackoff;
    }

    private CompletableFuture<Void> continueMeasurement(int previousScore, long marginMs) {
        submittedBytes = 0;
        return runRound(marginMs).thenCompose(round -> {
            int score = previousScore + round.score();
            if (!replica.isLeader() || score <= 0) {
                return CompletableFuture.completedFuture(null);
            }
            if (submittedBytes > settings.maxBatchBytes() / 2 && marginMs < getLoadedMarginMs()) {
                // A heavy load delays whichever node leads.
                return continueMeasurement(0, getLoadedMarginMs());
            }
            return score < DEMOTION_SCORE + noiseScore.getValue()
                    ? continueMeasurement(score, marginMs)
                    : demoteLeader(round.successors());
        });
    }

    private CompletableFuture<Void> demoteLeader(List<NodeId> successors) {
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
                .thenCompose(_ -> runRound(settings.latencyMarginMs()))
                .thenAccept(round -> {
                    remainingRecoveryRounds = round.score() > 0 ? RECOVERY_ROUND_COUNT : remainingRecoveryRounds - 1;
                    if (isDemoted()) {
                        scheduleRecoveryRound();
                    }
                });
    }

    /** A peer that is down, or runs an earlier release, adds nothing. Each round costs 1, so a measurement ends. */
    private CompletableFuture<Round> runRound(long marginMs) {
        LatencyRequest request =
                LatencyRequest.newBuilder().setMarginMs((int) marginMs).build();
        return Futures.awaitAll(context.id().getPeers().stream()
                        .map(peer -> rpc.call(peer, request, ROUND_TIMEOUT_MS)
                                .thenApply(
                                        response -> new Round(scoreResponse(response), List.of(getThirdMember(peer))))
                                .exceptionally(_ -> new Round(0, List.of()))))
                .thenApply(parts -> new Round(
                        parts.stream().mapToInt(Round::score).sum() - 1,
                        parts.stream()
                                .flatMap(part -> part.successors().stream())
                                .toList()));
    }

    private CompletableFuture<LatencyResponse> measureCaller(NodeId caller, LatencyRequest request) {
        return new LatencyComparison(PROBE_COUNT, PROBE_INTERVAL_MS, request.getMarginMs())
                .compareNodes(context.loop(), caller, getThirdMember(caller), gate::pingPeer)
                .thenApply(lateProbes -> LatencyResponse.newBuilder()
                        .setCallerIncidentCount(countIncidents(lateProbes.suspect()))
                        .setReferenceIncidentCount(
                                isMostlyLate(lateProbes.suspect()) ? 0 : countIncidents(lateProbes.reference()))
                        .build());
    }

    private long getLoadedMarginMs() {
        return settings.leaderTimeoutMs() / 2;
    }

    private NodeId getThirdMember(NodeId peer) {
        List<NodeId> peers = context.id().getPeers();
        return peers.getFirst().equals(peer) ? peers.getLast() : peers.getFirst();
    }

    private int scoreResponse(LatencyResponse response) {
        int referenceScore = REFERENCE_INCIDENT_WEIGHT * response.getReferenceIncidentCount();
        if (response.getReferenceIncidentCount() < PROBE_COUNT / PROBES_PER_INCIDENT
                || response.getCallerIncidentCount() > 0) {
            // Otherwise the reference node is down or slow, which is no measure of the background noise.
            noiseScore.setValue(Math.min(noiseScore.getValue() + referenceScore, MAX_NOISE_SCORE));
        }
        return response.getCallerIncidentCount() - referenceScore;
    }

    /** Compared with such a caller, the reference node's occasional delays are insignificant. */
    private static boolean isMostlyLate(BitSet lateProbes) {
        return lateProbes.cardinality() >= PROBE_COUNT * 2 / 3;
    }

    private static int countIncidents(BitSet lateProbes) {
        int incidentCount = 0;
        for (int index = lateProbes.nextSetBit(0); index >= 0; incidentCount++) {
            index = lateProbes.nextSetBit(Math.min(lateProbes.nextClearBit(index), index + PROBES_PER_INCIDENT));
        }
        return incidentCount;
    }
}
