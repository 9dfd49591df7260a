package com.valmere.escrow.bench.load;

import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.ChainClient;
import com.valmere.escrow.bench.chain.Reply;
import com.valmere.escrow.client.failover.Attempt;
import com.valmere.escrow.client.failover.Failover;
import com.valmere.escrow.client.failover.IdempotentRequest;
import com.valmere.escrow.client.failover.RetryPolicy;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.json.OperationWriter;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.Product;
import com.valmere.escrow.traffic.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Sends operations to a store's leader, and fails over as a careful till does. A silent node does not end an attempt:
 * the request also goes to the next node, the first answer wins, and any later one must equal it. A node that is
 * merely slow still answers other requests, and gets more time, so that repeats do not add to an overload.
 */
public final class StoreEndpoint implements Endpoint {
    private static final RetryPolicy.Delay HEDGE_DELAY =
            new RetryPolicy.Delay(2, Duration.ofMillis(100), Duration.ofSeconds(2));
    private static final RetryPolicy RETRY_POLICY = new RetryPolicy(
            new RetryPolicy.Delay(10, Duration.ofMillis(2), Duration.ofSeconds(1)),
            HEDGE_DELAY,
            RetryPolicy.NO_TIMEOUT);
    private static final Duration LEADER_PROBE_INTERVAL = Duration.ofSeconds(2);
    private static final Call STATUS = Call.ofGet("/v1/status");

    private final ChainClient client;
    private final int store;
    private final OperationWriter writer;
    private final Consumer<String> errorListener;
    private final long[] lastAnswerNsByReplica = new long[NodeId.REPLICA_COUNT + 1];
    private int preferredReplica = 1;
    private boolean isClosed;

    private StoreEndpoint(ChainClient client, int store, OperationWriter writer, Consumer<String> errorListener) {
        this.client = client;
        this.store = store;
        this.writer = writer;
        this.errorListener = errorListener;
    }

    public static Factory createFactory(List<Product> products) {
        OperationWriter writer = Traffic.createWriter(products);
        return (client, store, errorListener) -> {
            StoreEndpoint endpoint = new StoreEndpoint(client, store, writer, errorListener);
            client.schedule(0, endpoint::probeLeader);
            // Spread over the interval, so that the probes of many stores do not keep arriving in bursts.
            client.schedule(LEADER_PROBE_INTERVAL.toNanos() * (store % 100) / 100, endpoint::probeLeaderRepeatedly);
            return endpoint;
        };
    }

    @Override
    public CompletableFuture<Outcome> submit(TillRequest request) {
        return new Submission(request).startAt(preferredReplica);
    }

    @Override
    public CompletableFuture<Outcome> resubmit(TillRequest request) {
        return new Submission(request).startAt(preferredReplica % NodeId.REPLICA_COUNT + 1);
    }

    @Override
    public void prefetchAccount(long accountKey) {
        Call call = Call.ofJson("POST", "/v1/prefetch", Map.of("account", Keys.formatAccount(accountKey)));
        client.send(NodeId.ofStore(store, preferredReplica), call).thenAccept(reply -> {
            if (!reply.isSuccess() && !reply.isRetryable()) {
                errorListener.accept("store " + store + " answered a prefetch with " + reply);
            }
        });
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void probeLeaderRepeatedly() {
        if (!isClosed) {
            probeNode(preferredReplica).thenAccept(isLeader -> {
                if (!isLeader) {
                    probeLeader();
                }
            });
            client.schedule(LEADER_PROBE_INTERVAL.toNanos(), this::probeLeaderRepeatedly);
        }
    }

    private void probeLeader() {
        for (int replica = 1; replica <= NodeId.REPLICA_COUNT; replica++) {
            probeNode(replica);
        }
    }

    /** Asks whether {@code replica} leads, and prefers it if so. */
    private CompletableFuture<Boolean> probeNode(int replica) {
        return client.send(NodeId.ofStore(store, replica), STATUS).handle((reply, _) -> {
            boolean isLeader = reply != null
                    && reply.isSuccess()
                    && reply.parseBody().path("is_leader").asBoolean(false);
            if (isLeader) {
                preferredReplica = replica;
            }
            return isLeader;
        });
    }

    /** One request and its attempts. A node's index is its replica number less 1. */
    private final class Submission implements IdempotentRequest<Reply> {
        private final TillRequest request;
        private final OperationType type;
        private final Call call;

        private final CompletableFuture<Outcome> result = new CompletableFuture<>();

        Submission(TillRequest request) {
            this.request = request;
            this.type = OperationType.of(request.operation());
            this.call = new Call("POST", type.getPath(), writer.encodeRequest(request), null);
        }

        CompletableFuture<Outcome> startAt(int replica) {
            Failover.startRequest(client, RETRY_POLICY, NodeId.REPLICA_COUNT, replica - 1, this)
                    .exceptionally(result::completeExceptionally);
            return result;
        }

        @Override
        public CompletableFuture<Reply> sendAttempt(int nodeIndex) {
            return isClosed
                    ? CompletableFuture.failedFuture(new CancellationException())
                    : client.send(NodeId.ofStore(store, nodeIndex + 1), call);
        }

        @Override
        public boolean shouldHedge(int nodeIndex, long waitNs, long delayNs) {
            return getSilenceNs(nodeIndex + 1) >= delayNs
                    || waitNs >= HEDGE_DELAY.max().toNanos();
        }

        @Override
        public Decision handleAttempt(Attempt<Reply> attempt) {
            Reply reply = attempt.response();
            if (reply == null || reply.isRetryable()) {
                return isClosed ? Decision.FINISH : Decision.RETRY;
            }
            handleFinalReply(attempt, reply);
            return Decision.FINISH;
        }

        private void handleFinalReply(Attempt<Reply> attempt, Reply reply) {
            int replica = attempt.nodeIndex() + 1;
            lastAnswerNsByReplica[replica] = client.getTimeNs();
            Outcome outcome = parseOutcome(reply);
            if (!result.isDone()) {
                if (reply.leaderReplica() != 0) {
                    preferredReplica = reply.leaderReplica();
                } else if (attempt.number() > 1
                        && getSilenceNs(preferredReplica) >= HEDGE_DELAY.min().toNanos()) {
                    preferredReplica = replica;
                    probeLeader();
                }
                result.complete(outcome);
            } else if (!outcome.isSameAnswerAs(result.join())) {
                errorListener.accept("store " + store + " gave two answers: " + result.join() + " and " + outcome);
            }
        }

        private Outcome parseOutcome(Reply reply) {
            JsonNode body = reply.parseBody();
            boolean isReceipt = reply.status() == type.getSuccessStatus()
                    && body.path("store").asInt(0) == store
                    && body.path("till").asString("").equals(request.identity().till())
                    && body.path("sequence").asLong(-1) == request.identity().sequence()
                    && body.path("type").asString("").equals(type.getApiName());
            if (!isReceipt && reply.status() != 409) {
                throw new IllegalStateException(call + " was answered with " + reply);
            }
            return new Outcome(isReceipt, body, reply.isReplayed(), reply.hasWaitedForBorrow());
        }

        private long getSilenceNs(int replica) {
            return client.getTimeNs() - lastAnswerNsByReplica[replica];
        }
    }
}
