package com.valmere.escrow.hub.statistics;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.RefusedItems;
import com.valmere.escrow.protocol.ShortageCauses;
import com.valmere.escrow.protocol.wire.RefusedItem;
import com.valmere.escrow.protocol.wire.SaleStatistics;
import com.valmere.escrow.protocol.wire.ShortageCause;
import com.valmere.escrow.protocol.wire.StatisticsRequest;
import com.valmere.escrow.protocol.wire.StatisticsResponse;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Keeps the latest {@link SaleStatistics} of each store whose home shard is this node's. They bypass the ledger and its
 * log: every connected store repeats them, which refills a restarted node. Confined to the event loop.
 */
public final class StatisticsService {
    public static final int ALL_STORES = 0;

    private static final int MAX_MESSAGE_SIZE_BYTES = 32 << 10;
    private static final int MAX_RESPONSE_ITEM_COUNT = 1_000;
    private static final long MAX_AGE_MS = Duration.ofDays(1).toMillis();
    private static final long QUERY_TIMEOUT_MS = 1_000;

    private record Entry(SaleStatistics statistics, long receivedAtMs) {}

    private final NodeContext context;
    private final Rpc<StatisticsRequest, StatisticsResponse> rpc;
    private final Map<Integer, Entry> entryByStore = new TreeMap<>();

    private StatisticsService(NodeContext context) {
        this.context = context;
        this.rpc =
                new Rpc<>(context, Channel.STATISTICS_QUERY, StatisticsRequest.parser(), StatisticsResponse.parser());
    }

    public static StatisticsService start(NodeContext context) {
        StatisticsService service = new StatisticsService(context);
        context.network().subscribe(Channel.STATISTICS, service::handleStatistics);
        service.rpc.serve((_, request) -> service.answerRequest(request));
        service.registerGauges();
        return service;
    }

    /** Reads the statistics of {@code store}, or of {@link #ALL_STORES}, that a node of {@code shard} keeps. */
    public CompletableFuture<StatisticsResponse> queryShard(int shard, int store) {
        StatisticsRequest request =
                StatisticsRequest.newBuilder().setStore(store).build();
        NodeId nearest = NodeId.ofHub(context.id().replica(), shard);
        CompletableFuture<StatisticsResponse> response =
                nearest.equals(context.id()) ? answerRequest(request) : rpc.call(nearest, request, QUERY_TIMEOUT_MS);
        for (NodeId peer : listPeers(nearest)) {
            response = response.exceptionallyCompose(_ -> rpc.call(peer, request, QUERY_TIMEOUT_MS));
        }
        return response;
    }

    private void handleStatistics(NodeId sender, ByteString payload) throws InvalidProtocolBufferException {
        if (payload.size() > MAX_MESSAGE_SIZE_BYTES) {
            return;
        }
        SaleStatistics statistics =
                DiscardUnknownFieldsParser.wrap(SaleStatistics.parser()).parseFrom(payload);
        boolean isFromStore = sender.role() == NodeId.Role.STORE;
        if ((isFromStore && statistics.getStore() != sender.group())
                || statistics.getRefusedCountsCount() > ShortageCauses.ALL.size()
                || statistics.getRefusedItemsCount() > RefusedItems.MAX_COUNT_PER_STORE) {
            return;
        }
        // Release 0.3.0 knows fewer causes.
        SaleStatistics padded = statistics.toBuilder()
                .addAllRefusedCounts(
                        Collections.nCopies(ShortageCauses.ALL.size() - statistics.getRefusedCountsCount(), 0L))
                .build();
        entryByStore.put(statistics.getStore(), new Entry(padded, context.loop().getMonotonicTimeMs()));
        if (isFromStore) {
            listPeers(context.id()).forEach(peer -> context.network().send(peer, Channel.STATISTICS, payload));
        }
    }

    private CompletableFuture<StatisticsResponse> answerRequest(StatisticsRequest request) {
        long nowMs = context.loop().getMonotonicTimeMs();
        List<Entry> entries = streamEntries()
                .filter(entry -> request.getStore() == ALL_STORES
                        || request.getStore() == entry.statistics().getStore())
                .toList();
        return context.loop().runInBackground(() -> createResponse(entries, nowMs));
    }

    private static StatisticsResponse createResponse(List<Entry> entries, long nowMs) {
        StatisticsResponse.Builder response = StatisticsResponse.newBuilder();
        entries.forEach(entry -> response.addStores(
                entry.statistics().toBuilder().clearRefusedItems().setAgeMs(nowMs - entry.receivedAtMs())));
        Stream<RefusedItem> items =
                entries.stream().flatMap(entry -> entry.statistics().getRefusedItemsList().stream());
        return response.addAllRefusedItems(RefusedItems.rankItems(items, MAX_RESPONSE_ITEM_COUNT))
                .build();
    }

    private Stream<Entry> streamEntries() {
        long nowMs = context.loop().getMonotonicTimeMs();
        return entryByStore.values().stream().filter(entry -> nowMs - entry.receivedAtMs() < MAX_AGE_MS);
    }

    private static List<NodeId> listPeers(NodeId node) {
        return node.getGroupMembers().stream()
                .filter(member -> !member.equals(node))
                .toList();
    }

    private void registerGauges() {
        registerSum("recent_sales", "Sales in 24 hours", SaleStatistics::getSaleCount);
        registerSum("sampled_baskets", "The latest sampled baskets", SaleStatistics::getSampledBasketCount);
        registerSum(
                "covered_baskets",
                "Sampled baskets that the slices would cover in a cut",
                SaleStatistics::getCoveredBasketCount);
        for (ShortageCause cause : ShortageCauses.ALL) {
            registerSum(
                    "recent_refused_sales",
                    "Sales refused for a shortage in 24 hours",
                    statistics -> statistics.getRefusedCounts(cause.getNumber()),
                    "cause",
                    ShortageCauses.getApiName(cause));
        }
    }

    private void registerSum(String name, String subject, ToLongFunction<SaleStatistics> field, String... labels) {
        context.metrics()
                .registerGauge(
                        "escrow_hub_" + name,
                        subject + ", at the stores whose home shard this is.",
                        () -> streamEntries()
                                .map(Entry::statistics)
                                .mapToLong(field)
                                .sum(),
                        labels);
    }
}
