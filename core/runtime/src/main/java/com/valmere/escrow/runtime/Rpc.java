package com.valmere.escrow.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.valmere.escrow.runtime.wire.RpcEnvelope;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Both ends of a request-response protocol on one {@link Channel}. Confined to the node's event loop. */
public final class Rpc<Q extends MessageLite, R extends MessageLite> {
    private static final long PROBE_INTERVAL_MS = 5_000;

    private record PendingCall<R>(NodeId server, CompletableFuture<R> response, EventLoop.Timer timeout) {}

    private final NodeContext context;
    private final Channel channel;
    private final Parser<Q> requestParser;
    private final Parser<R> responseParser;
    private final Long2ObjectOpenHashMap<PendingCall<R>> pendingCalls = new Long2ObjectOpenHashMap<>();
    private BiFunction<NodeId, Q, CompletableFuture<R>> handler;
    private long nextCallId;

    public Rpc(NodeContext context, Channel channel, Parser<Q> requestParser, Parser<R> responseParser) {
        this.context = context;
        this.channel = channel;
        this.requestParser = requestParser;
        this.responseParser = responseParser;
        this.handler = (_, _) ->
                CompletableFuture.failedFuture(new UnavailableException(context.id() + " does not serve " + channel));
        // A random start keeps a response to an earlier process from matching a call of this one.
        this.nextCallId = context.random().nextLong();
        context.network().subscribe(channel, this::handleMessage);
    }

    /** Serves requests with {@code handler}, whose futures must complete on the event loop. */
    public void serve(BiFunction<NodeId, Q, CompletableFuture<R>> handler) {
        this.handler = handler;
    }

    /** Fails with {@link UnavailableException} on a timeout, or when the server's handler fails. Never retries. */
    public CompletableFuture<R> call(NodeId server, Q request, long timeoutMs) {
        long callId = nextCallId++;
        CompletableFuture<R> response = new CompletableFuture<>();
        EventLoop.Timer timeout = context.loop().schedule(timeoutMs, () -> {
            pendingCalls.remove(callId);
            response.completeExceptionally(
                    new UnavailableException(server + " did not answer within " + timeoutMs + " ms"));
        });
        pendingCalls.put(callId, new PendingCall<>(server, response, timeout));
        send(server, RpcEnvelope.newBuilder().setCallId(callId).setRequest(request.toByteString()));
        return response;
    }

    /**
     * Like {@link #call}, but detects a lost request or response before a long {@code timeoutMs} ends. It sends {@code probe}
     * periodically, and fails once one is answered first: a response that is only slow precedes that answer on its connection.
     *
     * @param probe a request that has no effect, and a small response
     */
    public CompletableFuture<R> callWithProbes(NodeId server, Q request, Q probe, long timeoutMs) {
        long callId = nextCallId;
        CompletableFuture<R> response = call(server, request, timeoutMs);
        if (timeoutMs > PROBE_INTERVAL_MS) {
            scheduleProbe(server, callId, probe);
        }
        return response;
    }

    private void scheduleProbe(NodeId server, long callId, Q probe) {
        context.loop().schedule(PROBE_INTERVAL_MS, () -> {
            if (!pendingCalls.containsKey(callId)) {
                return;
            }
            long deadlineMs = context.loop().getMonotonicTimeMs() + PROBE_INTERVAL_MS;
            // An error response is an answer too. The longer timeout distinguishes it from no response.
            call(server, probe, 2 * PROBE_INTERVAL_MS).whenComplete((_, _) -> {
                if (context.loop().getMonotonicTimeMs() < deadlineMs) {
                    failLostCall(callId);
                }
            });
            scheduleProbe(server, callId, probe);
        });
    }

    private void failLostCall(long callId) {
        PendingCall<R> call = pendingCalls.remove(callId);
        if (call != null) {
            call.timeout().cancel();
            call.response()
                    .completeExceptionally(
                            new UnavailableException(call.server() + " answered a later probe, but not the request"));
        }
    }

    private void handleMessage(NodeId sender, ByteString payload) throws InvalidProtocolBufferException {
        RpcEnvelope envelope = RpcEnvelope.parseFrom(payload);
        if (envelope.hasRequest()) {
            handleRequest(sender, envelope.getCallId(), requestParser.parseFrom(envelope.getRequest()));
            return;
        }
        PendingCall<R> call = pendingCalls.get(envelope.getCallId());
        if (call == null || !call.server().equals(sender)) {
            return;
        }
        if (envelope.hasResponse()) {
            call.response().complete(responseParser.parseFrom(envelope.getResponse()));
        } else {
            call.response().completeExceptionally(new UnavailableException(envelope.getError()));
        }
        pendingCalls.remove(envelope.getCallId());
        call.timeout().cancel();
    }

    private void handleRequest(NodeId client, long callId, Q request) {
        handler.apply(client, request).whenComplete((response, failure) -> {
            RpcEnvelope.Builder envelope = RpcEnvelope.newBuilder().setCallId(callId);
            if (failure == null) {
                envelope.setResponse(response.toByteString());
            } else {
                Throwable cause = Futures.unwrapFailure(failure);
                envelope.setError(String.valueOf(cause));
            }
            send(client, envelope);
        });
    }

    private void send(NodeId recipient, RpcEnvelope.Builder envelope) {
        context.network().send(recipient, channel, envelope.build().toByteString());
    }
}
