package com.valmere.escrow.transport.http;

import com.valmere.escrow.runtime.Metrics;
import com.valmere.escrow.runtime.http.Caller;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes.Access;
import com.valmere.escrow.runtime.router.Router;
import com.valmere.escrow.transport.NettyEventLoop;
import com.valmere.escrow.transport.security.Authenticator;
import com.valmere.escrow.transport.security.RepairSignature;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoubleConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Serves a {@link Router} over HTTP/1.1, with tokens and limits. Thread-safe; handlers run on the event loop. */
public final class HttpServer {
    private static final String BEARER_PREFIX = "Bearer ";
    private static final int TIMEOUT_CHECKS_PER_REQUEST_TIMEOUT = 10;

    private final NettyEventLoop loop;
    private final Router router;
    private final HttpLimits limits;
    private final Supplier<Authenticator> authenticator;
    private final Metrics metrics;
    private final ThreadSelector threadSelector;
    private final Map<Integer, LongConsumer> responseCounters = new ConcurrentHashMap<>();
    private final Map<String, DoubleConsumer> durationHistograms = new ConcurrentHashMap<>();
    private final AtomicInteger pendingRequestCount = new AtomicInteger();
    private final BodyBudget bodyBudget;
    private final ResponseBudget responseBudget;
    private final ConnectionSlots connectionSlots;

    public HttpServer(
            NettyEventLoop loop,
            Router router,
            HttpLimits limits,
            Supplier<Authenticator> authenticator,
            Metrics metrics) {
        this(loop, router, limits, authenticator, metrics, new ThreadSelector(loop));
    }

    HttpServer(
            NettyEventLoop loop,
            Router router,
            HttpLimits limits,
            Supplier<Authenticator> authenticator,
            Metrics metrics,
            ThreadSelector threadSelector) {
        this.threadSelector = threadSelector;
        this.loop = loop;
        this.router = router;
        this.limits = limits;
        this.bodyBudget = new BodyBudget(limits);
        this.responseBudget = new ResponseBudget(limits.maxPendingBodyBytes());
        this.connectionSlots = new ConnectionSlots(limits.maxConnectionCount());
        this.authenticator = authenticator;
        this.metrics = metrics;
        metrics.registerGauge("escrow_http_connections", "Open HTTP connections.", connectionSlots::getConnectionCount);
        metrics.registerGauge("escrow_http_pending_requests", "Requests not yet answered.", pendingRequestCount::get);
        loop.scheduleRepeatedly(limits.requestTimeoutMs() / TIMEOUT_CHECKS_PER_REQUEST_TIMEOUT, this::checkTimeouts);
    }

    /** Takes over a connection that the node's HTTP port accepted. */
    public void acceptConnection(SocketChannel channel, boolean isTls) {
        HttpConnection connection = connectionSlots.addConnection(
                isOverLimit -> new HttpConnection(this, loop, limits, channel, isOverLimit));
        if (connection == null) {
            channel.close();
            return;
        }
        if (isTls) {
            channel.pipeline().addLast(authenticator.get().createHttpsHandler(channel.alloc()));
        }
        channel.pipeline().addLast(connection.getDecoder(), connection);
    }

    public int getPendingRequestCount() {
        return pendingRequestCount.get();
    }

    ThreadSelector getThreadSelector() {
        return threadSelector;
    }

    /** Routes and authorizes a request, and counts it as pending. Throws a {@link Problem} to reject it. */
    void admitRequest(Exchange exchange) {
        HttpRequest head = exchange.head;
        Router.Match match = router.findRoute(head.method().name(), head.uri());
        if (match.getAccess() != Access.PUBLIC) {
            exchange.caller = authorize(head.headers(), match.getAccess());
        }
        if (bodyBudget.isClassFull(exchange.declaredSizeBytes)) {
            throw createSizeClassProblem();
        }
        if (pendingRequestCount.incrementAndGet() > limits.maxPendingRequestCount()) {
            pendingRequestCount.decrementAndGet();
            throw createOverloadProblem(limits.maxPendingRequestCount() + " pending requests");
        }
        exchange.match = match;
    }

    BodyBudget getBodyBudget() {
        return bodyBudget;
    }

    void finishRequest(Exchange exchange, int status) {
        responseCounters.computeIfAbsent(status, this::createResponseCounter).accept(1);
        long nowNs = System.nanoTime();
        threadSelector.countRequest(nowNs, Math.min(exchange.getExpectedSizeBytes(), limits.maxBodySizeBytes()));
        if (exchange.isHandlerReserved) {
            bodyBudget.releaseHandler(exchange.getBodySizeBytes());
        }
        if (exchange.match != null) {
            pendingRequestCount.decrementAndGet();
            bodyBudget.releaseBuffer(exchange.getBodySizeBytes());
            durationHistograms
                    .computeIfAbsent(exchange.match.getPathTemplate(), this::createDurationHistogram)
                    .accept((nowNs - exchange.startTimeNs) / 1e9);
        }
    }

    ResponseBudget getResponseBudget() {
        return responseBudget;
    }

    ConnectionSlots getConnectionSlots() {
        return connectionSlots;
    }

    Problem createSizeClassProblem() {
        return createOverloadProblem(limits.maxSizeClassBytes() + " bytes in requests of about this size");
    }

    static Problem createOverloadProblem(String limit) {
        return Problem.ofOverload("the node is at its limit of " + limit);
    }

    private Caller authorize(HttpHeaders headers, Access access) {
        String header = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        boolean isBearer = header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
        String token = isBearer ? header.substring(BEARER_PREFIX.length()).strip() : "";
        Caller caller = authenticator.get().findCaller(token);
        if (caller == null) {
            throw new Problem(401, "unauthenticated", "the Authorization header needs a Bearer token of this node")
                    .addHeader("WWW-Authenticate", "Bearer");
        }
        if (access != Access.REPAIR
                || !RepairSignature.isValid(authenticator.get(), token, headers.get(RepairSignature.HEADER, ""))) {
            caller.requireAccess(access);
        }
        return caller;
    }

    private LongConsumer createResponseCounter(int status) {
        return metrics.createCounter(
                "escrow_http_responses_total", "HTTP responses.", "status", String.valueOf(status));
    }

    private DoubleConsumer createDurationHistogram(String pathTemplate) {
        return metrics.createDurationHistogram(
                "escrow_http_request_duration_seconds", "Time from request head to response.", "path", pathTemplate);
    }

    private void checkTimeouts() {
        long nowMs = loop.getMonotonicTimeMs();
        connectionSlots
                .listConnections()
                .forEach(connection -> connection.runOnOwnThread(() -> connection.checkTimeouts(nowMs)));
    }
}
