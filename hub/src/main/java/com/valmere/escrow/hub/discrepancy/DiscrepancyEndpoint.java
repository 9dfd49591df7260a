package com.valmere.escrow.hub.discrepancy;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.query.SkuCache;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.ExcessReturn;
import com.valmere.escrow.hub.wire.ExcessReturnQuery;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.hub.wire.LedgerDiscrepancy;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.TransferPart;
import com.valmere.escrow.hub.wire.TransferQuery;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /v1/discrepancies}: the gaps in stores' histories, then each shard's excess returns, then each
 * shard's parked points, then each shard's {@link LedgerDiscrepancy} records, then the unmatched transfers, then each shard's unexplained stock.
 * A cursor is the index of such a section, and a position in it.
 */
public final class DiscrepancyEndpoint {
    private static final Pattern CURSOR = Pattern.compile("(?:(\\d{1,3})-(\\d{1,19})|0)");
    /** An excess return is large, and its node answers in one message. */
    private static final int MAX_EXCESS_RETURN_PAGE_SIZE = 50;

    /** Bounds a request's time, however many transfers match or items are explained. Its page is then shorter than the limit. */
    private static final int MAX_SCAN_READ_COUNT = 32;

    /** {@code next} is null after a section's last element. */
    private record SectionPage(
            List<? extends Discrepancy> elements, @Nullable Long next) {}

    private record DiscrepancyPage(
            List<Discrepancy> discrepancies, @Nullable String next) {}

    private final EventLoop loop;
    private final int shardCount;
    private final LedgerClient ledger;
    private final HistoryClient client;
    private final SkuCache skus;

    public DiscrepancyEndpoint(NodeContext context, LedgerClient ledger, HistoryClient client, SkuCache skus) {
        this.loop = context.loop();
        this.shardCount = context.shardCount();
        this.ledger = ledger;
        this.client = client;
        this.skus = skus;
    }

    public void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/discrepancies", Routes.Access.READ, QueryParameters.PAGE, this::listDiscrepancies);
    }

    private CompletableFuture<HttpResponse> listDiscrepancies(HttpRequest request) {
        Matcher cursor = CURSOR.matcher(Objects.requireNonNullElse(request.getQueryParameter("after"), "0"));
        if (!cursor.matches()) {
            throw Problem.ofInvalidField("after", "must be the value of next from the previous page of this list");
        }
        int section = cursor.group(1) == null ? 0 : Integer.parseInt(cursor.group(1));
        long after =
                cursor.group(2) == null ? 0 : HttpRequest.parseInteger("after", cursor.group(2), 0, Long.MAX_VALUE - 1);
        return new Scan(QueryParameters.getLimit(request), QueryParameters.allowsStale(request))
                .readFrom(section, after)
                .thenApply(page -> HttpResponse.ofJson(200, page));
    }

    private final class Scan {
        private final int limit;
        private final boolean allowsStale;
        private final List<Discrepancy> elements = new ArrayList<>();
        private final Map<Integer, CompletableFuture<List<HistoryResponse>>> flushesByHub = new HashMap<>();
        private int scanReadCount;

        Scan(int limit, boolean allowsStale) {
            this.limit = limit;
            this.allowsStale = allowsStale;
        }

        CompletableFuture<DiscrepancyPage> readFrom(int section, long after) {
            boolean hasMore = section <= 4 * shardCount + 1;
            if (!hasMore || elements.size() == limit || scanReadCount == MAX_SCAN_READ_COUNT) {
                return CompletableFuture.completedFuture(
                        new DiscrepancyPage(elements, hasMore ? section + "-" + after : null));
            }
            return readSection(section, after, limit - elements.size()).thenCompose(page -> {
                elements.addAll(page.elements());
                return page.next() == null ? readFrom(section + 1, 0) : readFrom(section, page.next());
            });
        }

        private CompletableFuture<SectionPage> readSection(int section, long after, int count) {
            if (section == 0) {
                return readGaps(after, count);
            }
            int transferSection = 3 * shardCount + 1;
            if (section > transferSection) {
                return readUnexplainedStock(section - transferSection, after, count);
            }
            int shard = (section - 1) % shardCount + 1;
            return switch ((section - 1) / shardCount) {
                case 0 -> readExcessReturns(shard, after, Math.min(count, MAX_EXCESS_RETURN_PAGE_SIZE));
                case 1 -> readParkedPoints(shard, after, count);
                case 2 -> readLedgerRecords(shard, after, count);
                default -> readTransfers(after, count);
            };
        }

        private CompletableFuture<SectionPage> readTransfers(long afterHash, int count) {
            scanReadCount++;
            HistoryRequest request = HistoryRequest.newBuilder()
                    .setReadTransfers(
                            TransferQuery.newBuilder().setAfterHash(afterHash).setAllowsStale(allowsStale))
                    .build();
            return Futures.awaitAll(IntStream.rangeClosed(1, shardCount)
                            .mapToObj(shard ->
                                    client.callAnyHub(shard, request).thenApply(HistoryResponse::getTransferPart)))
                    .thenCompose(parts -> describeTransfers(parts, count));
        }

        private CompletableFuture<SectionPage> describeTransfers(List<TransferPart> parts, int count) {
            Long lastHash = parts.stream()
                    .filter(TransferPart::hasLastHash)
                    .map(TransferPart::getLastHash)
                    .min(Comparator.naturalOrder())
                    .orElse(null);
            long nowMs = loop.getWallTimeMs();
            List<Transfer> found =
                    Transfer.pairSides(parts, Objects.requireNonNullElse(lastHash, Long.MAX_VALUE)).stream()
                            .filter(transfer -> transfer.isDiscrepancy(nowMs))
                            .limit(count)
                            .toList();
            Long next = found.size() == count
                    ? Long.valueOf(found.getLast().sender().getTransferHash())
                    : lastHash;
            LongArrayList itemKeys = new LongArrayList();
            found.forEach(transfer -> itemKeys.addAll(transfer.listDifferingItemKeys()));
            return skus.loadSkus(itemKeys)
                    .thenApply(skuOfKey -> new SectionPage(
                            found.stream()
                                    .map(transfer -> transfer.describeDiscrepancy(skuOfKey))
                                    .toList(),
                            next));
        }

        private CompletableFuture<SectionPage> readUnexplainedStock(int shard, long after, int count) {
            scanReadCount += after == 0 ? 0 : 1;
            LedgerQuery query = LedgerQuery.newBuilder()
                    .setListUnexplainedStock(Page.newBuilder().setAfter(after).setLimit(count))
                    .build();
            return ledger.query(shard, query, allowsStale)
                    .thenApply(result -> new SectionPage(
                            result.getItemsList().stream()
                                    .map(Discrepancy.UnexplainedStock::of)
                                    .toList(),
                            result.hasNext() ? result.getNext() : null));
        }

        private CompletableFuture<SectionPage> readLedgerRecords(int shard, long after, int count) {
            LedgerQuery query = LedgerQuery.newBuilder()
                    .setListDiscrepancies(Page.newBuilder().setAfter(after).setLimit(count))
                    .build();
            return ledger.query(shard, query, allowsStale)
                    .thenApply(result -> new SectionPage(
                            result.getDiscrepanciesList().stream()
                                    .map(Discrepancy::ofLedgerRecord)
                                    .toList(),
                            result.hasNext() ? result.getNext() : null));
        }

        private CompletableFuture<SectionPage> readGaps(long after, int count) {
            return Futures.awaitAll(IntStream.rangeClosed(1, shardCount)
                            .mapToObj(shard -> ledger.readRebuilds(shard, allowsStale)))
                    .thenApply(shards -> {
                        List<Discrepancy> gaps = new ArrayList<>(Discrepancy.UnmergedOperations.listRanges(shards));
                        gaps.addAll(Discrepancy.HistoryGap.listGaps(shards));
                        shards.stream()
                                .flatMap(shard -> shard.getUnconfirmedOperationsList().stream())
                                .map(Discrepancy.Unconfirmed::of)
                                .forEach(gaps::add);

                        return new SectionPage(
                                gaps.stream().skip(after).limit(count).toList(),
                                after < gaps.size() - count ? after + count : null);
                    });
        }

        private CompletableFuture<SectionPage> readExcessReturns(int shard, long afterId, int count) {
            HistoryRequest request = HistoryRequest.newBuilder()
                    .setListExcessReturns(ExcessReturnQuery.newBuilder()
                            .setAfterId(afterId)
                            .setLimit(count)
                            .setAllowsStale(allowsStale))
                    .build();
            return (allowsStale ? client.callAnyHub(shard, request) : callFlushedHub(shard, request))
                    .thenCompose(response -> {
                        List<ExcessReturn> found = response.getExcessReturnsList();
                        LongArrayList itemKeys = new LongArrayList();
                        found.forEach(excess -> itemKeys.addAll(excess.getItemKeysList()));
                        return skus.loadSkus(itemKeys)
                                .thenApply(skuOfKey -> new SectionPage(
                                        found.stream()
                                                .map(excess -> Discrepancy.Excess.of(excess, skuOfKey))
                                                .toList(),
                                        ExcessReturns.isFullPage(found, count)
                                                ? found.getLast().getId()
                                                : null));
                    });
        }

        /** Asks a hub whose nodes have all flushed their reversals since this scan began. */
        private CompletableFuture<HistoryResponse> callFlushedHub(int shard, HistoryRequest request) {
            return client.tryWholeHubs(hub -> flushesByHub
                    .computeIfAbsent(hub, this::flushReversals)
                    .thenCompose(flushes -> client.callHub(hub, shard, request).thenApply(response -> {
                        if (flushes.stream()
                                .anyMatch(flush ->
                                        flush.getReceiverIncarnations(shard - 1) != response.getIncarnation())) {
                            throw new UnavailableException(
                                    "a node of hub " + hub + " restarted its search during the read");
                        }
                        return response;
                    })));
        }

        private CompletableFuture<List<HistoryResponse>> flushReversals(int hub) {
            HistoryRequest request =
                    HistoryRequest.newBuilder().setFlushReversals(true).build();
            return Futures.awaitAll(
                    IntStream.rangeClosed(1, shardCount).mapToObj(shard -> client.callHub(hub, shard, request)));
        }

        private CompletableFuture<SectionPage> readParkedPoints(int shard, long after, int count) {
            LedgerQuery query = LedgerQuery.newBuilder()
                    .setListParkedAccounts(Page.newBuilder().setAfter(after).setLimit(count))
                    .build();
            return ledger.query(shard, query, allowsStale)
                    .thenApply(result -> new SectionPage(
                            result.getBalancesList().stream()
                                    .filter(balance -> Keys.isAccount(balance.getKey()))
                                    .map(Discrepancy.ParkedPoints::of)
                                    .toList(),
                            result.hasNext() ? result.getNext() : null));
        }
    }
}
