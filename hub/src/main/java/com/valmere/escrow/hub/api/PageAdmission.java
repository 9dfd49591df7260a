package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.OverloadedException;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Adds admission control to every list endpoint. Pages are read and rendered on the ledger's event loop, so the rows in
 * progress bound how long a store's report waits for them. Confined to that loop.
 */
final class PageAdmission implements Routes {
    private static final int MAX_RUNNING_ROW_COUNT = 2 * QueryParameters.MAX_LIMIT;
    private static final int MAX_WAITING_ROW_COUNT = 64 * QueryParameters.MAX_LIMIT;

    /** The fixed cost of a request, in rows. */
    private static final int MIN_ROW_COUNT = 100;

    /** A read that takes longer is waiting for another node, and must not block the reads that need none. */
    private static final long MAX_RESERVATION_MS = 200;

    /** Lets the event loop process its network input between two pages, even if they complete synchronously. */
    private static final long RELEASE_DELAY_MS = 1;

    private record WaitingRead(int rowCount, CompletableFuture<Void> admission) {}

    private final EventLoop loop;
    private final Routes routes;
    private final Queue<WaitingRead> waitingReads = new ArrayDeque<>();
    private int runningRowCount;
    private int waitingRowCount;

    PageAdmission(EventLoop loop, Routes routes) {
        this.loop = loop;
        this.routes = routes;
    }

    @Override
    public void add(String method, String pathTemplate, Access access, List<String> queryParameters, Handler handler) {
        boolean isList = queryParameters.containsAll(QueryParameters.PAGE);
        routes.add(
                method,
                pathTemplate,
                access,
                queryParameters,
                isList ? request -> queueRead(handler, request) : handler);
    }

    private CompletableFuture<HttpResponse> queueRead(Handler handler, HttpRequest request) {
        int rowCount = Math.max(MIN_ROW_COUNT, QueryParameters.getLimit(request));
        if (waitingRowCount + rowCount > MAX_WAITING_ROW_COUNT) {
            throw new OverloadedException("list reads of " + waitingRowCount + " rows are already waiting");
        }
        WaitingRead read = new WaitingRead(rowCount, new CompletableFuture<>());
        CompletableFuture<HttpResponse> response = read.admission().thenCompose(_ -> handler.handleRequest(request));
        read.admission()
                .thenCompose(_ -> Futures.awaitOrElse(loop, response.handle((_, _) -> true), MAX_RESERVATION_MS, false))
                .thenRun(() -> loop.schedule(RELEASE_DELAY_MS, () -> releaseRows(rowCount)));
        waitingReads.add(read);
        waitingRowCount += rowCount;
        admitReads();
        return response;
    }

    private void releaseRows(int rowCount) {
        runningRowCount -= rowCount;
        admitReads();
    }

    private void admitReads() {
        while (!waitingReads.isEmpty()
                && runningRowCount + waitingReads.element().rowCount() <= MAX_RUNNING_ROW_COUNT) {
            WaitingRead read = waitingReads.remove();
            waitingRowCount -= read.rowCount();
            runningRowCount += read.rowCount();
            read.admission().complete(null);
        }
    }
}
