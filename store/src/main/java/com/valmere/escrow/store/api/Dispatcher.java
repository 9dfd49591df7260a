package com.valmere.escrow.store.api;

import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.protocol.json.InvalidRequestException;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.OverloadedException;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.store.api.Endpoint.Call;
import com.valmere.escrow.store.leader.Leader;
import com.valmere.escrow.store.leader.Responses;
import com.valmere.escrow.store.link.Leases;
import com.valmere.escrow.store.wire.ForwardedCall;
import com.valmere.escrow.store.wire.PeerRequest;
import com.valmere.escrow.store.wire.PeerResponse;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes each call to the leader, on this node or another, and repeats it through an election. Repeating is safe because
 * every write has an identity, or names the operations that it affects. Confined to the event loop.
 */
final class Dispatcher {
    /** Lets a till switch away from a follower, which may have lost its leadership because it is slow. */
    private static final String FORWARDED_TO_HEADER = "Forwarded-To";

    private static final int MAX_OPEN_CALL_COUNT = 8_192;
    private static final long MAX_OPEN_BODY_SIZE_BYTES = 8 << 20;

    /** Long enough for several elections. No attempt starts later than this. */
    private static final long RETRY_PERIOD_MS = 2_500;

    private static final long RETRY_DELAY_MS = 20;

    /** Longer than a borrow. It leaves time to repeat a call that was lost without a change of leader. */
    private static final long FIRST_FORWARD_TIMEOUT_MS = 1_500;

    /** Longer than anything for which a leader waits. */
    private static final long FORWARD_TIMEOUT_MS = 7_000;

    private static final long NOTICE_TIMEOUT_MS = 1_000;

    /** Below every real offset, so that a notice with it extends no lease. */
    private static final long UNKNOWN_CLOCK_OFFSET_MS = Long.MIN_VALUE / 2;

    private static final class OpenCall {
        final Call call;
        final long deadlineMs;
        final CompletableFuture<HttpResponse> response = new CompletableFuture<>();
        int attemptCount;

        OpenCall(Call call, long deadlineMs) {
            this.call = call;
            this.deadlineMs = deadlineMs;
        }
    }

    private final NodeContext context;
    private final Replica<?> replica;
    private final Leases leases;
    private final Map<String, Endpoint> endpointByPath = new HashMap<>();
    private final Rpc<PeerRequest, PeerResponse> rpc;
    private final LongConsumer overloadCounter;

    /** The open calls that wait for another node, or for a retry. */
    private final Set<OpenCall> remoteCalls = new LinkedHashSet<>();

    /** A lower bound of each peer's monotonic time less this node's. */
    private final Map<NodeId, Long> clockOffsetsMs = new HashMap<>();

    private @Nullable Leader leader;
    private int openCallCount;
    private long openBodySizeBytes;

    Dispatcher(NodeContext context, Replica<?> replica, Leases leases, List<Endpoint> endpoints) {
        this.context = context;
        this.replica = replica;
        this.leases = leases;
        endpoints.forEach(endpoint -> endpointByPath.put(endpoint.pathTemplate(), endpoint));
        this.overloadCounter = context.metrics()
                .createCounter("escrow_store_overloaded_requests_total", "Requests answered with 429.");
        this.rpc = new Rpc<>(context, Channel.FORWARD, PeerRequest.parser(), PeerResponse.parser());
        rpc.serve(this::servePeer);
    }

    CompletableFuture<HttpResponse> dispatchCall(Call call) {
        return openCall(call, RETRY_PERIOD_MS);
    }

    void handleLeadershipChange(@Nullable Leader newLeader) {
        leader = newLeader;
        if (newLeader != null || findRemoteLeader() != null) {
            List.copyOf(remoteCalls).forEach(this::startAttempt);
        }
    }

    void sendLeaseNotices() {
        for (NodeId member : context.id().getGroupMembers()) {
            if (!member.equals(context.id())) {
                sendLeaseNotice(member);
            }
        }
    }

    private void sendLeaseNotice(NodeId follower) {
        long followerTimeMs =
                context.loop().getMonotonicTimeMs() + clockOffsetsMs.getOrDefault(follower, UNKNOWN_CLOCK_OFFSET_MS);
        PeerRequest notice = PeerRequest.newBuilder()
                .setLeaseNotice(leases.createNotice().toBuilder().setFollowerTimeMs(followerTimeMs))
                .build();
        rpc.call(follower, notice, NOTICE_TIMEOUT_MS).thenAccept(response -> {
            if (response.hasFollowerTimeMs()) {
                clockOffsetsMs.put(
                        follower, response.getFollowerTimeMs() - context.loop().getMonotonicTimeMs());
            }
        });
    }

    private CompletableFuture<HttpResponse> openCall(Call call, long retryPeriodMs) {
        if (openCallCount >= MAX_OPEN_CALL_COUNT || openBodySizeBytes >= MAX_OPEN_BODY_SIZE_BYTES) {
            overloadCounter.accept(1);
            return CompletableFuture.completedFuture(Responses.describeOverload("too many requests are in progress"));
        }
        openCallCount++;
        openBodySizeBytes += call.sizeBytes();
        OpenCall open = new OpenCall(call, context.loop().getMonotonicTimeMs() + retryPeriodMs);
        startAttempt(open);
        return open.response;
    }

    private void startAttempt(OpenCall open) {
        int attemptNumber = ++open.attemptCount;
        CompletableFuture<HttpResponse> attempt;
        if (leader == null) {
            remoteCalls.add(open);
            attempt = forwardCall(open.call, attemptNumber == 1 ? FIRST_FORWARD_TIMEOUT_MS : FORWARD_TIMEOUT_MS);
        } else {
            remoteCalls.remove(open);
            attempt = serveCall(leader, open.call);
        }
        attempt.whenComplete((response, failure) -> {
            if (failure == null) {
                closeCall(open, response, null);
            } else if (attemptNumber == open.attemptCount) {
                handleFailure(open, Futures.unwrapFailure(failure));
            }
        });
    }

    private void handleFailure(OpenCall open, @Nullable Throwable failure) {
        if (failure instanceof OverloadedException) {
            overloadCounter.accept(1);
        }
        switch (failure) {
            case OverloadedException _ ->
                closeCall(open, Responses.describeOverload("the store's log is behind"), null);
            case Problem problem -> closeCall(open, problem.toResponse(), null);
            case InvalidRequestException invalid ->
                closeCall(open, Problem.ofInvalidRequest(invalid).toResponse(), null);
            case UnavailableException _
            when context.loop().getMonotonicTimeMs() < open.deadlineMs -> scheduleRetry(open);
            case null, default -> closeCall(open, null, failure);
        }
    }

    private void scheduleRetry(OpenCall open) {
        if (open.response.isDone()) {
            return;
        }
        int attemptNumber = open.attemptCount;
        remoteCalls.add(open);
        context.loop().schedule(RETRY_DELAY_MS, () -> {
            if (attemptNumber == open.attemptCount && !open.response.isDone()) {
                startAttempt(open);
            }
        });
    }

    private void closeCall(OpenCall open, @Nullable HttpResponse response, @Nullable Throwable failure) {
        if (open.response.isDone()) {
            return;
        }
        openCallCount--;
        openBodySizeBytes -= open.call.sizeBytes();
        if (!remoteCalls.isEmpty()) {
            remoteCalls.remove(open);
        }
        if (response == null) {
            open.response.completeExceptionally(failure);
        } else {
            open.response.complete(response);
        }
    }

    private static CompletableFuture<HttpResponse> serveCall(Leader leader, Call call) {
        try {
            return call.endpoint().handler().serveCall(leader, call);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private CompletableFuture<HttpResponse> forwardCall(Call call, long timeoutMs) {
        NodeId remoteLeader = findRemoteLeader();
        if (remoteLeader == null) {
            return CompletableFuture.failedFuture(
                    new UnavailableException("store " + context.id().group() + " has no leader"));
        }
        ForwardedCall.Builder forwarded = ForwardedCall.newBuilder()
                .setPathTemplate(call.endpoint().pathTemplate())
                .addAllPathParameters(call.parameters());
        if (call.attempt() == null) {
            forwarded.setBody(UnsafeByteOperations.unsafeWrap(call.body()));
        } else {
            forwarded.setAttempt(call.attempt());
        }
        return rpc.call(
                        remoteLeader,
                        PeerRequest.newBuilder().setCall(forwarded).build(),
                        timeoutMs)
                .thenApply(response -> new HttpResponse(
                                response.getStatus(),
                                response.getContentType(),
                                response.getBody().toByteArray(),
                                response.getHeadersMap())
                        .withHeader(FORWARDED_TO_HEADER, Integer.toString(remoteLeader.replica())));
    }

    private @Nullable NodeId findRemoteLeader() {
        NodeId knownLeader = replica.getLeader();
        return context.id().equals(knownLeader) ? null : knownLeader;
    }

    private CompletableFuture<PeerResponse> servePeer(NodeId sender, PeerRequest request) {
        if (request.hasLeaseNotice()) {
            if (sender.equals(findRemoteLeader())) {
                leases.applyNotice(request.getLeaseNotice());
            }
            return CompletableFuture.completedFuture(PeerResponse.newBuilder()
                    .setFollowerTimeMs(context.loop().getMonotonicTimeMs())
                    .build());
        }
        ForwardedCall forwarded = request.getCall();
        Endpoint endpoint = endpointByPath.get(forwarded.getPathTemplate());
        if (leader == null || endpoint == null) {
            return CompletableFuture.failedFuture(
                    new UnavailableException(context.id() + " does not serve " + forwarded.getPathTemplate()));
        }
        // The follower retries the call.
        return openCall(
                        new Call(
                                endpoint,
                                forwarded.getPathParametersList(),
                                forwarded.getBody().toByteArray(),
                                forwarded.hasAttempt() ? forwarded.getAttempt() : null,
                                sender),
                        0)
                .thenApply(response -> PeerResponse.newBuilder()
                        .setStatus(response.status())
                        .setContentType(response.contentType())
                        .setBody(UnsafeByteOperations.unsafeWrap(response.body()))
                        .putAllHeaders(new TreeMap<>(response.headers()))
                        .build());
    }
}
