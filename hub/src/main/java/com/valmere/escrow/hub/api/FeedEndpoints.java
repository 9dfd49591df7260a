package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.api.Pages.RecordList;
import com.valmere.escrow.hub.outbox.ActionDocuments;
import com.valmere.escrow.hub.outbox.ApiValues;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.FeedEntry;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import java.util.concurrent.CompletableFuture;

/** Lists the changes that originate at the hub: compensations alone, or the feed that adds imports and adjustments. */
final class FeedEndpoints {
    private static final RecordList<Compensation> COMPENSATIONS = new RecordList<>(
            LedgerQuery.Builder::setListCompensations,
            QueryResult::getCompensationsList,
            Compensation::getId,
            Compensation::getRecordedAtMs);
    private static final RecordList<FeedEntry> FEED = new RecordList<>(
            LedgerQuery.Builder::setListFeed,
            QueryResult::getFeedEntriesList,
            FeedEntry::getId,
            FeedEntry::getRecordedAtMs);

    record Entry(long id, String type, String recordedAt, Object data) {}

    record ImportData(String subject, int rowCount, long totalQuantity) {}

    record AdjustmentData(String sku, long quantity, String reason, String idempotencyKey) {}

    private final Pages pages;

    FeedEndpoints(Shards shards) {
        this.pages = new Pages(shards);
    }

    void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/compensations", Routes.Access.READ, this::listCompensations);
        routes.add("GET", "/v1/feed", Routes.Access.READ, this::readFeed);
    }

    private CompletableFuture<HttpResponse> listCompensations(HttpRequest request) {
        return pages.readRecords(request, COMPENSATIONS)
                .thenApply(page -> page.toResponse("compensations", ActionDocuments::describeCompensation));
    }

    private CompletableFuture<HttpResponse> readFeed(HttpRequest request) {
        return pages.readRecords(request, FEED)
                .thenApply(page -> page.toResponse("entries", FeedEndpoints::describeEntry));
    }

    private static Entry describeEntry(FeedEntry entry) {
        String recordedAt = ApiValues.formatTime(entry.getRecordedAtMs());
        return switch (entry.getKindCase()) {
            case APPLIED_IMPORT ->
                new Entry(entry.getId(), "import", recordedAt, describeImport(entry.getAppliedImport()));
            case ADJUSTMENT ->
                new Entry(entry.getId(), "adjustment", recordedAt, describeAdjustment(entry.getAdjustment()));
            case COMPENSATION ->
                new Entry(
                        entry.getId(),
                        "compensation",
                        recordedAt,
                        ActionDocuments.describeCompensation(entry.getCompensation()));
            case KIND_NOT_SET ->
                throw new IllegalStateException("feed entry " + entry.getId() + " has an unknown kind");
        };
    }

    private static ImportData describeImport(FeedEntry.AppliedImport applied) {
        return new ImportData(
                ApiValues.formatEnum(applied.getSubject(), "SUBJECT_"),
                applied.getRowCount(),
                applied.getTotalQuantity());
    }

    private static AdjustmentData describeAdjustment(Adjustment adjustment) {
        return new AdjustmentData(
                adjustment.getSku(), adjustment.getQuantity(), adjustment.getReason(), adjustment.getIdempotencyKey());
    }
}
