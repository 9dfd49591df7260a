package com.valmere.escrow.store.totals;

import com.valmere.escrow.protocol.json.OperationWriter;
import com.valmere.escrow.protocol.totals.BusinessDateResolver;
import com.valmere.escrow.protocol.totals.DayTotals;
import com.valmere.escrow.protocol.totals.TillTotals;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.TaskQueue;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.http.TotalsParameters;
import com.valmere.escrow.store.log.LogReader;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.state.StoreStateMachine;
import com.valmere.escrow.store.wire.SegmentSummary;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Serves {@code GET /v1/totals} from this node's event log, one scan at a time on a background thread. So a sale updates
 * no totals, and the replicated state has none. Confined to the event loop.
 */
public final class TotalsEndpoint {
    private static final int MAX_WAITING_COUNT = 64;
    private static final int MAX_CACHED_DATE_COUNT = 32;

    private final NodeContext context;
    private final Replica<?> replica;
    private final StoreStateMachine stateMachine;
    private final TaskQueue scans = new TaskQueue(1);

    /** The business dates of each scanned segment, so that a later scan can skip it. Only the running scan uses it. */
    private Map<SegmentKey, Set<String>> datesBySegment = Map.of();

    private record SegmentKey(long startPosition, long endPosition, int sizeBytes) {}

    public TotalsEndpoint(NodeContext context, Replica<?> replica, StoreStateMachine stateMachine) {
        this.context = context;
        this.replica = replica;
        this.stateMachine = stateMachine;
    }

    public void registerRoutes(Routes routes) {
        routes.add(
                "GET", "/v1/totals", Routes.Access.READ, List.of("business_date", "after", "limit"), this::readTotals);
    }

    private CompletableFuture<HttpResponse> readTotals(HttpRequest request) {
        DayTotals.Query query = TotalsParameters.parseQuery(request);
        return replica.awaitReadBarrier()
                .thenCompose(_ -> scans.submitUnlessFull(MAX_WAITING_COUNT, () -> {
                    if (request.isAbandoned() || !stateMachine.hasState()) {
                        throw new UnavailableException("this node is restoring its state, or the client has left");
                    }
                    if (stateMachine.getState().getDivergence().getLastPosition() > 0) {
                        throw new Problem(
                                503,
                                "store_superseded",
                                "this store runs from an old copy, so its totals are incomplete until it is salvaged");
                    }
                    LogReader log = stateMachine.getState().getLog().createReader();
                    return context.loop().runInBackground(() -> computeTotals(log, query));
                }));
    }

    private HttpResponse computeTotals(LogReader log, DayTotals.Query query) {
        try {
            DayTotals totals = scanLog(log, query);
            OptionalLong retainedSinceMs = readRetainedSinceMs(log);
            byte[] body = OperationWriter.encodeObject(
                    json -> totals.writeFields(json, context.id().group(), log.getEndPosition(), retainedSinceMs));
            return new HttpResponse(200, HttpResponse.JSON, body, Map.of());
        } catch (IOException e) {
            throw new UnavailableException("cannot read the event log: " + e.getMessage());
        }
    }

    private DayTotals scanLog(LogReader log, DayTotals.Query query) throws IOException {
        DayTotals totals = new DayTotals(query);
        Map<SegmentKey, Set<String>> newDatesBySegment = new HashMap<>();
        for (SegmentSummary segment : log.getSegments()) {
            SegmentKey key =
                    new SegmentKey(segment.getStartPosition(), segment.getEndPosition(), segment.getSizeBytes());
            Set<String> dates = datesBySegment.get(key);
            if (dates == null || dates.contains(query.businessDate())) {
                dates = scanSegment(log, key, query.businessDate(), totals);
            }
            if (dates.size() <= MAX_CACHED_DATE_COUNT) {
                newDatesBySegment.put(key, dates);
            }
        }
        datesBySegment = newDatesBySegment;
        return totals;
    }

    /** Adds the operations of {@code businessDate} to {@code totals}, and returns all dates of the segment. */
    private static Set<String> scanSegment(LogReader log, SegmentKey segment, String businessDate, DayTotals totals)
            throws IOException {
        Set<String> dates = new HashSet<>();
        BusinessDateResolver resolver = new BusinessDateResolver();
        log.scanRecords(segment.startPosition(), segment.endPosition(), record -> {
            RequestCodec.decodeAccepted(record).filter(TillTotals::isCounted).ifPresent(recorded -> {
                String date = resolver.resolveDate(recorded);
                dates.add(date);
                if (date.equals(businessDate)) {
                    totals.updateTotals(recorded.request().identity().till(), sums -> sums.addOperation(recorded));
                }
            });
            return true;
        });
        return dates;
    }

    /** Returns the time of the first record that has one, if the log has lost records to its retention or to a rebuild. */
    private OptionalLong readRetainedSinceMs(LogReader log) throws IOException {
        if (log.getStartPosition() == 0) {
            return OptionalLong.empty();
        }
        long[] timeMs = {0};
        log.scanRecords(log.getStartPosition(), log.getEndPosition(), record -> {
            timeMs[0] = LogReader.createStamp(record).getRecordedAtMs();
            return timeMs[0] == 0;
        });
        return OptionalLong.of(timeMs[0] == 0 ? context.loop().getWallTimeMs() : timeMs[0]);
    }
}
