package com.valmere.escrow.hub.archive.transfer;

import com.valmere.escrow.protocol.wire.ArchiveRequest;
import com.valmere.escrow.protocol.wire.ArchiveResponse;
import com.valmere.escrow.protocol.wire.Chunk;
import com.valmere.escrow.protocol.wire.Fetch;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Paces the fetches from one node, so that they fill its link but build only a short queue in it. Reports, borrows and
 * Raft messages share that link, and wait behind whatever has already been sent.
 *
 * <p>The window follows the measured delivery rate times the minimum round trip plus a target queue delay. A burst of
 * requests reveals the rate of the link in one round trip, which saves several of them on a long link. Confined to the event loop.
 */
final class FetchWindow {
    private static final long MIN_WINDOW_BYTES = 24 << 10;

    /** The size of a fetch, and the smallest window, on a slow link to a store: 0.5 s at 32 kbit/s, so that its lease holds. */
    private static final int SLOW_LINK_FETCH_SIZE_BYTES = 2 << 10;

    /** The time of one such fetch at 160 kbit/s. On a slower link, the initial window could outlast a lease. */
    private static final long MIN_SLOW_LINK_PIECE_TIME_MS = 100;

    /** Separates the requests of {@link #classifyLink}: responses that are written together share a TLS record, and arrive together. */
    private static final long PIECE_INTERVAL_MS = 30;

    /** A slow link's window may at once grow to the bytes that the link has shown to deliver in this time. */
    private static final long SLOW_LINK_FLIGHT_TIME_MS = 500;

    /** A smaller chunk takes at most 2 s at 32 kbit/s, which is less than a lease. */
    private static final int MIN_BACKLOG_SIZE_BYTES = 8 << 10;

    private static final long INITIAL_WINDOW_BYTES = 64 << 10;
    private static final long MAX_WINDOW_BYTES = 8 << 20;
    /** Below this, scheduling delays of a busy machine would be mistaken for a queue. */
    private static final long MIN_TARGET_QUEUE_DELAY_MS = 40;

    private static final long MIN_BURST_WAIT_MS = 20;
    private static final long IDLE_TIMEOUT_MS = 500;
    private static final long BASE_TIMEOUT_MS = 3_000;
    /** The largest block needs this long at 28 kbit/s. */
    private static final long MAX_TIMEOUT_MS = 3_600_000;

    private static final int MAX_BACKOFF_COUNT = 4_096;

    private record Request(Fetch fetch, int expectedSizeBytes, CompletableFuture<Chunk> result) {}

    private final EventLoop loop;
    private final Rpc<ArchiveRequest, ArchiveResponse> rpc;
    private final NodeId source;
    private final LongSupplier incarnation;
    /** A first chunk tells the size of its block. Fetching it early lets one block follow another without a pause. */
    private final Queue<Request> firstChunkRequests = new ArrayDeque<>();

    private final Deque<Request> otherRequests = new ArrayDeque<>();
    /**
     * The doubled timeout of each fetch whose last attempt timed out, oldest first. It is kept per fetch, because the
     * round trip of a small block says nothing about that of a large one.
     */
    private final Object2LongLinkedOpenHashMap<Fetch> backoffMsByFetch = new Object2LongLinkedOpenHashMap<>();

    private long windowBytes = INITIAL_WINDOW_BYTES;
    private long inFlightBytes;
    private long minRoundTripMs = Long.MAX_VALUE;
    private long lastRoundTripMs;
    private long lastResponseTimeMs;
    private long lastSendTimeMs;
    private long burstBytes;
    private EventLoop.@Nullable Timer rampTimer;

    /** The window doubles each round trip, until a queue forms. */
    private boolean isSlowStart = true;

    /** True from a slow result of {@link #classifyLink}, or a timeout of a fetch from a store until the window has grown to {@link #MIN_WINDOW_BYTES}. */
    private boolean isSlowLink;

    private boolean isClassifying;

    FetchWindow(EventLoop loop, Rpc<ArchiveRequest, ArchiveResponse> rpc, NodeId source, LongSupplier incarnation) {
        this.loop = loop;
        this.rpc = rpc;
        this.source = source;
        this.incarnation = incarnation;
    }

    /** Like {@link #fetchChunk}, but the chunk may have only the block's first bytes, if it starts the backlog of a store. */
    CompletableFuture<Chunk> fetchFirstChunk(Fetch fetch, int expectedSizeBytes) {
        boolean isBacklog = source.role() == NodeId.Role.STORE && expectedSizeBytes >= MIN_BACKLOG_SIZE_BYTES;
        return isBacklog && isIdle() && !isSlowLink ? classifyLink(fetch, true) : fetchChunk(fetch, expectedSizeBytes);
    }

    /** Queues {@code fetch}. Cancelling the result before it is sent withdraws it. */
    CompletableFuture<Chunk> fetchChunk(Fetch fetch, int expectedSizeBytes) {
        // The link may have changed since it was last measured, as when a store moves to its backup link.
        if (isIdle()) {
            restartMeasurement(isSlowLink ? SLOW_LINK_FETCH_SIZE_BYTES : INITIAL_WINDOW_BYTES);
        }
        Request request = new Request(fetch, expectedSizeBytes, new CompletableFuture<>());
        (fetch.getOffset() == 0 ? firstChunkRequests : otherRequests).add(request);
        sendRequests();
        return request.result();
    }

    private boolean isIdle() {
        return !isClassifying
                && inFlightBytes == 0
                && loop.getMonotonicTimeMs() - lastResponseTimeMs >= IDLE_TIMEOUT_MS;
    }

    /**
     * Fetches a small piece twice, before any other request. The gap between the responses is its transfer time, at any latency.
     *
     * @param mayRepeat whether to measure again if both arrive together, as when they have waited for the block's encoding
     */
    private CompletableFuture<Chunk> classifyLink(Fetch fetch, boolean mayRepeat) {
        Fetch piece =
                fetch.toBuilder().setMaxSizeBytes(SLOW_LINK_FETCH_SIZE_BYTES).build();
        long timeoutMs = getTimeoutMs(piece);
        long sendTimeMs = loop.getMonotonicTimeMs();
        isClassifying = true;
        CompletableFuture<ArchiveResponse> first = callSource(piece, timeoutMs);
        CompletableFuture<ArchiveResponse> second =
                Futures.createTimer(loop, PIECE_INTERVAL_MS).thenCompose(_ -> callSource(piece, timeoutMs));
        return getCompletionTimeMs(first)
                .thenCombine(getCompletionTimeMs(second), (firstTimeMs, secondTimeMs) -> {
                    long gapMs = Math.abs(secondTimeMs - firstTimeMs);
                    long elapsedMs = Math.min(firstTimeMs, secondTimeMs) - sendTimeMs;
                    isClassifying = false;
                    lastResponseTimeMs = loop.getMonotonicTimeMs();
                    if (elapsedMs >= timeoutMs) {
                        resetAfterTimeout();
                    } else if (mayRepeat
                            && gapMs < PIECE_INTERVAL_MS / 2
                            && elapsedMs >= 2 * MIN_SLOW_LINK_PIECE_TIME_MS) {
                        return classifyLink(fetch, false);
                    } else {
                        isSlowLink = gapMs >= MIN_SLOW_LINK_PIECE_TIME_MS;
                        restartMeasurement(isSlowLink ? SLOW_LINK_FETCH_SIZE_BYTES : INITIAL_WINDOW_BYTES);
                    }
                    sendRequests();
                    return first.exceptionallyCompose(_ -> second).thenApply(ArchiveResponse::getChunk);
                })
                .thenCompose(chunk -> chunk);
    }

    private CompletableFuture<Long> getCompletionTimeMs(CompletableFuture<?> call) {
        return call.handle((_, _) -> loop.getMonotonicTimeMs());
    }

    private long getTimeoutMs(Fetch fetch) {
        return Math.max(BASE_TIMEOUT_MS + 3 * lastRoundTripMs, backoffMsByFetch.getLong(fetch));
    }

    private CompletableFuture<ArchiveResponse> callSource(Fetch fetch, long timeoutMs) {
        // The probe asks for 0 bytes of the same block, so it also waits for a source that is slow to read it.
        ArchiveRequest probe = ArchiveRequest.newBuilder()
                .setIncarnation(incarnation.getAsLong())
                .setFetch(fetch.toBuilder().setMaxSizeBytes(0))
                .build();
        return rpc.callWithProbes(source, probe.toBuilder().setFetch(fetch).build(), probe, timeoutMs);
    }

    private void sendRequests() {
        while (!isClassifying && isWindowOpen() && !(firstChunkRequests.isEmpty() && otherRequests.isEmpty())) {
            Request request = (firstChunkRequests.isEmpty() ? otherRequests : firstChunkRequests).remove();
            if (!request.result().isDone()) {
                boolean isTooLarge = isSlowLink && request.fetch().getMaxSizeBytes() > SLOW_LINK_FETCH_SIZE_BYTES;
                sendRequest(isTooLarge ? splitRequest(request) : request);
            }
        }
    }

    /** On a slow link, one piece beyond the window would double the wait of a report. */
    private boolean isWindowOpen() {
        return isSlowLink ? inFlightBytes + SLOW_LINK_FETCH_SIZE_BYTES <= windowBytes : inFlightBytes < windowBytes;
    }

    /** Returns the request for the first bytes of {@code whole}. Its response queues that for the others. */
    private Request splitRequest(Request whole) {
        Request head = new Request(
                whole.fetch().toBuilder()
                        .setMaxSizeBytes(SLOW_LINK_FETCH_SIZE_BYTES)
                        .build(),
                Math.min(whole.expectedSizeBytes(), SLOW_LINK_FETCH_SIZE_BYTES),
                new CompletableFuture<>());
        head.result().thenCompose(chunk -> fetchTail(whole, chunk)).whenComplete((chunk, failure) -> {
            if (failure == null) {
                whole.result().complete(chunk);
            } else {
                whole.result().completeExceptionally(failure);
            }
        });
        return head;
    }

    private CompletableFuture<Chunk> fetchTail(Request whole, Chunk head) {
        int offset = whole.fetch().getOffset() + SLOW_LINK_FETCH_SIZE_BYTES;
        int sizeBytes = Math.min(
                whole.fetch().getMaxSizeBytes() - SLOW_LINK_FETCH_SIZE_BYTES, head.getBlockSizeBytes() - offset);
        if (sizeBytes <= 0) {
            return CompletableFuture.completedFuture(head);
        }
        Request tail = new Request(
                whole.fetch().toBuilder()
                        .setOffset(offset)
                        .setMaxSizeBytes(sizeBytes)
                        .build(),
                sizeBytes,
                new CompletableFuture<>());
        whole.result().whenComplete((_, _) -> tail.result().cancel(false));
        otherRequests.addFirst(tail);
        return tail.result().thenApply(chunk -> {
            if (chunk.getBlockChecksum() != head.getBlockChecksum()) {
                throw new UnavailableException(source + " now sends another block after position "
                        + whole.fetch().getAfterPosition());
            }
            return head.toBuilder()
                    .setData(head.getData().concat(chunk.getData()))
                    .build();
        });
    }

    private long getMinWindowBytes() {
        return isSlowLink ? SLOW_LINK_FETCH_SIZE_BYTES : MIN_WINDOW_BYTES;
    }

    private void sendRequest(Request request) {
        inFlightBytes += request.expectedSizeBytes();
        long flightSizeBytes = inFlightBytes;
        long sendTimeMs = loop.getMonotonicTimeMs();
        long precedingBytes = sendTimeMs - lastSendTimeMs <= 1 ? burstBytes : 0;
        lastSendTimeMs = sendTimeMs;
        // A first chunk may be short, or be sent late because its block has to be encoded.
        burstBytes = precedingBytes + (request.fetch().getOffset() == 0 ? 0 : request.expectedSizeBytes());
        long timeoutMs = getTimeoutMs(request.fetch());
        callSource(request.fetch(), timeoutMs).whenComplete((response, failure) -> {
            inFlightBytes -= request.expectedSizeBytes();
            long elapsedMs = loop.getMonotonicTimeMs() - sendTimeMs;
            if (failure == null) {
                backoffMsByFetch.removeLong(request.fetch());
                adjustWindow(
                        request.expectedSizeBytes(),
                        flightSizeBytes,
                        elapsedMs - response.getChunk().getServiceTimeMs());
                measureBurst(precedingBytes, request.expectedSizeBytes());
                request.result().complete(response.getChunk());
            } else {
                if (elapsedMs >= timeoutMs) {
                    doubleTimeout(request.fetch(), timeoutMs);
                    resetAfterTimeout();
                }
                request.result().completeExceptionally(failure);
            }
            sendRequests();
        });
    }

    /** The link delivered {@code flightSizeBytes} within {@code roundTripMs}. */
    private void adjustWindow(int sizeBytes, long flightSizeBytes, long roundTripMs) {
        lastResponseTimeMs = loop.getMonotonicTimeMs();
        lastRoundTripMs = Math.max(1, roundTripMs);
        // The smallest window causes no significant queueing, so any remaining delay is the link's base latency.
        boolean isUnqueued = windowBytes == getMinWindowBytes() && flightSizeBytes < windowBytes + sizeBytes;
        minRoundTripMs = isUnqueued ? lastRoundTripMs : Math.min(minRoundTripMs, lastRoundTripMs);
        long targetRoundTripMs = minRoundTripMs + Math.max(MIN_TARGET_QUEUE_DELAY_MS, minRoundTripMs / 4);
        long idealBytes = flightSizeBytes * targetRoundTripMs / lastRoundTripMs;

        isSlowStart &= lastRoundTripMs <= (minRoundTripMs + targetRoundTripMs) / 2;
        if (lastRoundTripMs <= targetRoundTripMs) {
            // A window that was not filled has not been tested, so it grows to at most twice the bytes that were in
            // flight.
            long grownBytes = Math.min(
                    isSlowStart ? windowBytes + sizeBytes : idealBytes, 2 * Math.max(flightSizeBytes, inFlightBytes));
            windowBytes = Math.clamp(grownBytes, windowBytes, MAX_WINDOW_BYTES);
        } else if (idealBytes < windowBytes) {
            stopRamp();
            // One late response moves the window a quarter of the way, so that a single pause does not close it.
            windowBytes = Math.max(getMinWindowBytes(), windowBytes - (windowBytes - idealBytes) / 4);
        }
        if (isSlowLink) {
            long deliverableBytes = flightSizeBytes * SLOW_LINK_FLIGHT_TIME_MS / lastRoundTripMs;
            windowBytes = Math.max(windowBytes, Math.min(INITIAL_WINDOW_BYTES, deliverableBytes));
        }
        isSlowLink &= windowBytes < MIN_WINDOW_BYTES;
    }

    /**
     * The last response waited for the {@code precedingBytes} that were requested with it, which gives the link's rate.
     * Any other delay only lowers that estimate, and a short wait is too noisy for one.
     */
    private void measureBurst(long precedingBytes, int sizeBytes) {
        long waitMs = lastRoundTripMs - minRoundTripMs;
        if (rampTimer == null && precedingBytes > 0 && waitMs >= Math.max(MIN_BURST_WAIT_MS, minRoundTripMs / 20)) {
            long capacityBytes = Math.min(MAX_WINDOW_BYTES, precedingBytes * minRoundTripMs / waitMs);
            rampWindow(capacityBytes, sizeBytes, Math.ceilDiv(sizeBytes * waitMs, precedingBytes));
        }
    }

    /** Opens the window to {@code capacityBytes} at the link's rate, so that the new requests build no queue. */
    private void rampWindow(long capacityBytes, int stepBytes, long intervalMs) {
        rampTimer = windowBytes >= capacityBytes
                ? null
                : loop.schedule(intervalMs, () -> {
                    // While responses arrive, the requests that replace them already go at that rate.
                    if (loop.getMonotonicTimeMs() - lastSendTimeMs >= intervalMs) {
                        windowBytes = Math.max(windowBytes, Math.min(capacityBytes, windowBytes + stepBytes));
                        sendRequests();
                    }
                    rampWindow(capacityBytes, stepBytes, intervalMs);
                });
    }

    private void stopRamp() {
        if (rampTimer != null) {
            rampTimer.cancel();
            rampTimer = null;
        }
    }

    private void restartMeasurement(long initialWindowBytes) {
        stopRamp();
        windowBytes = initialWindowBytes;
        minRoundTripMs = Long.MAX_VALUE;
        isSlowStart = true;
    }

    private void doubleTimeout(Fetch fetch, long timeoutMs) {
        backoffMsByFetch.putAndMoveToLast(fetch, Math.min(2 * timeoutMs, MAX_TIMEOUT_MS));
        if (backoffMsByFetch.size() > MAX_BACKOFF_COUNT) {
            backoffMsByFetch.removeFirstLong();
        }
    }

    /** The node may be down or cut off, so the queued requests fail now and their blocks can come from another node. */
    private void resetAfterTimeout() {
        isSlowLink = source.role() == NodeId.Role.STORE;
        restartMeasurement(getMinWindowBytes());
        List<Request> queuedRequests = new ArrayList<>(firstChunkRequests);
        queuedRequests.addAll(otherRequests);
        firstChunkRequests.clear();
        otherRequests.clear();
        UnavailableException failure = new UnavailableException(source + " did not answer an earlier fetch");
        queuedRequests.forEach(request -> request.result().completeExceptionally(failure));
    }
}
