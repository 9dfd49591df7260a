package com.valmere.escrow.bench.check;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.traffic.Product;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Compares the three hubs with what tills were told. No other client may write to the same stores meanwhile. */
public final class HubCheck {
    private static final Duration MERGE_TIMEOUT = Duration.ofMinutes(3);
    private static final int CONCURRENT_SCAN_COUNT = 6;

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

    /** Runs every check, and returns how long the hubs took to merge and archive the last operation. */
    public Duration checkAll(ItemTotals initial, List<Product> products, Set<Integer> unscannedStores) {
        Duration mergeTime = waitUntilMerged();
        checkHistories(unscannedStores);
        checkTotals(initial, products);
        runAudit();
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
        List<Map.Entry<Integer, HistoryDigest>> stores = acknowledgements.digestsByStore().entrySet().stream()
                .filter(entry -> !unscannedStores.contains(entry.getKey()))
                .toList();
        hubs.getFirst().runAll(stores.size() * hubs.size(), CONCURRENT_SCAN_COUNT, index -> {
            int hubIndex = index % hubs.size();
            int store = stores.get(index / hubs.size()).getKey();
            HistoryDigest expected = stores.get(index / hubs.size()).getValue();
            AtomicReference<HistoryDigest> actual = new AtomicReference<>(HistoryDigest.EMPTY);
            return hubs.get(hubIndex)
                    .scanList(
                            "/v1/stores/" + store + "/operations",
                            "operations",
                            Long.toString(expected.firstPosition() - 1),
                            entry -> actual.accumulateAndGet(HistoryDigest.ofHistoryEntry(entry), HistoryDigest::plus))
                    .thenRun(() -> {
                        if (!expected.equals(actual.get())) {
                            errors.add("hub %d has %s of store %d, which acknowledged %s"
                                    .formatted(hubIndex + 1, actual.get(), store, expected));
                        }
                    });
        });
    }

    public void checkTotals(ItemTotals initial, List<Product> products) {
        ItemTotals.readLedger(chain, products).checkAgainst(initial, acknowledgements.totals(), products, errors);
    }

    public void runAudit() {
        chain.runAudit().forEach(finding -> errors.add("audit: " + finding));
    }

    private List<JsonNode> listLaggingStores(HubApi hub) {
        return hub.readList("/v1/stores", "stores").stream()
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
