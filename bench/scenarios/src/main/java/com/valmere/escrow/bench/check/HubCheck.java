package com.valmere.escrow.bench.check;

import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.Product;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Compares the three hubs with what tills were told. No other client may write to the same stores meanwhile. */
public final class HubCheck {
    private static final Duration MERGE_TIMEOUT = Duration.ofMinutes(3);
    private static final int CONCURRENT_SCAN_COUNT = 48;

    /** Up to this many stores are read one by one, so that many generators do not each poll the whole list. */
    private static final int MAX_SINGLE_READ_COUNT = 16;

    private final Chain chain;
    private final List<HubApi> hubs;
    private final Acknowledgements acknowledgements;
    private final Errors errors;

    public HubCheck(Chain chain, Acknowledgements acknowledgements, Errors errors) {
        this.chain = chain;
        this.hubs = IntStream.rangeClosed(1, NodeId.REPLICA_COUNT)
                .mapToObj(hub -> new HubApi(chain, hub))
                .toList();
        this.acknowledgements = acknowledgements;
        this.errors = errors;
    }

    /** Runs every check but the audit, and returns how long the hubs took to merge and archive the last operation. */
    public Duration checkOperations(ItemTotals initial, List<Product> products) {
        Duration mergeTime = waitUntilMerged();
        checkHistories(Set.of());
        checkTotals(initial, products);
        return mergeTime;
    }

    /** Waits until every hub shows the stores as connected, and has merged and archived their operations. */
    public Duration waitUntilMerged() {
        long startNs = chain.getTimeNs();
        for (HubApi hub : hubs) {
            if (!hub.waitUntil(MERGE_TIMEOUT, () -> listLaggingStores(hub).isEmpty())) {
                listLaggingStores(hub)
                        .forEach(store -> errors.add("not merged after " + MERGE_TIMEOUT.toSeconds() + " s: " + store));
                break;
            }
        }
        return Duration.ofNanos(chain.getTimeNs() - startNs);
    }

    /** Checks that each hub's history has every acknowledged operation exactly once, and no other. */
    public void checkHistories(Set<Integer> unscannedStores) {
        scanHistories(unscannedStores, _ -> Long.MAX_VALUE);
    }

    /** Like {@link #checkHistories}, but only for each store's acknowledged range of positions. */
    public void checkHistoryRanges() {
        scanHistories(Set.of(), HistoryDigest::lastPosition);
    }

    private void scanHistories(Set<Integer> unscannedStores, ToLongFunction<HistoryDigest> lastPosition) {
        List<Map.Entry<Integer, HistoryDigest>> stores = acknowledgements.digestsByStore().entrySet().stream()
                .filter(entry -> !unscannedStores.contains(entry.getKey()))
                .toList();
        hubs.getFirst().runAll(stores.size() * hubs.size(), CONCURRENT_SCAN_COUNT, index -> {
            int hubIndex = index % hubs.size();
            int store = stores.get(index / hubs.size()).getKey();
            HistoryDigest expected = stores.get(index / hubs.size()).getValue();
            AtomicReference<HistoryDigest> actual = new AtomicReference<>(HistoryDigest.EMPTY);
            return hubs.get(hubIndex)
                    .scanHistory(store, expected.firstPosition() - 1, lastPosition.applyAsLong(expected), entry -> {
                        // A store logs the rows of a stock import by itself.
                        if (!entry.required("till").stringValue().equals(Identity.IMPORT_TILL)) {
                            actual.accumulateAndGet(HistoryDigest.ofHistoryEntry(entry), HistoryDigest::plus);
                        }
                    })
                    .thenRun(() -> {
                        if (!expected.equals(actual.get())) {
                            errors.add("hub %d has %s of store %d, which acknowledged %s"
                                    .formatted(hubIndex + 1, actual.get(), store, expected));
                        }
                    });
        });
    }

    private void checkTotals(ItemTotals initial, List<Product> products) {
        ItemTotals.readLedger(chain, products).checkAgainst(initial, acknowledgements.totals(), products, errors);
    }

    private List<JsonNode> listLaggingStores(HubApi hub) {
        Set<Integer> stores = acknowledgements.digestsByStore().keySet();
        List<JsonNode> views = stores.size() > MAX_SINGLE_READ_COUNT
                ? hub.readList("/v1/stores", "stores")
                : stores.stream()
                        .map(store -> hub.execute(Call.ofGet("/v1/stores/" + store)))
                        .toList();
        return views.stream()
                .filter(store -> {
                    HistoryDigest digest = acknowledgements
                            .digestsByStore()
                            .get(store.required("store").intValue());
                    return digest != null && !isMerged(store, digest.lastPosition());
                })
                .toList();
    }

    private static boolean isMerged(JsonNode store, long position) {
        return store.required("mode").stringValue().equals("connected")
                && store.path("merged_position").asLong(0) >= position
                && store.path("archived_position").asLong(0) >= position;
    }
}
