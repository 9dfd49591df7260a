package com.valmere.escrow.systemtests;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.admin.api.HubClient;
import com.valmere.escrow.admin.api.HubClient.Compensation;
import com.valmere.escrow.hub.api.ItemDocument;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.TestChain;
import com.valmere.escrow.systemtests.harness.Till;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** P2 and P5 on real processes: recalls, reclaim, the oversell limit, and one compensation for each overrun. */
@ExtendWith(ChainExtension.class)
class RebalancingTest {
    private static final long SLICE = 10;
    private static final long STOCK = TestChain.SHARED_STORE_COUNT * SLICE;

    private TestChain chain;
    private HubClient hubs;
    private Till firstTill;
    private Till secondTill;
    private Till thirdTill;

    @BeforeEach
    void createTills(TestChain runningChain) {
        chain = runningChain;
        hubs = chain.getHubs();
        firstTill = chain.createTill(1);
        secondTill = chain.createTill(2);
        thirdTill = chain.createTill(3);
    }

    @Test
    void oneStoreSellsTheChainsLastUnitAndSellsAgainAfterADelivery() {
        String sku = launchItem();

        for (int count = 0; count < STOCK; count++) {
            sellWithRetries(firstTill, sku, 1);
        }

        assertRefused(firstTill, sku, "insufficient_stock");
        assertRefused(secondTill, sku, "insufficient_stock");
        deliverItem(thirdTill, sku, 1);
        sellWithRetries(firstTill, sku, 1);
        assertBalance(sku, 0, 0, STOCK + 1);
    }

    @Test
    void nineTillsThatRaceForTwoUnitsSellExactlyTwo() {
        String sku = chain.createItem(2);
        List<Till> tills = IntStream.range(0, 9)
                .mapToObj(index -> chain.createTill(index % 3 + 1))
                .toList();

        List<CompletableFuture<ApiResponse>> sales;
        try (ExecutorService executor =
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory())) {
            sales = tills.stream()
                    .map(till -> CompletableFuture.supplyAsync(() -> till.postSale(sku, 1), executor))
                    .toList();
        }

        long soldCount = sales.stream().filter(sale -> sale.join().isSuccess()).count();
        assertThat(soldCount).isLessThanOrEqualTo(2);
        for (; soldCount < 2; soldCount++) {
            sellWithRetries(firstTill, sku, 1);
        }
        tills.forEach(till -> assertRefused(till, sku, "insufficient_stock"));
        assertBalance(sku, 0, 0, 2);
    }

    @Test
    void removalRecallsSlicesAndABlockStopsEveryConnectedStore() {
        String sku = launchItem();

        hubs.adjustItem(sku, Map.of("quantity", 1 - STOCK, "reason", "count"), "remove-" + sku);
        assertThat(firstTill.getSlice(sku) + secondTill.getSlice(sku) + thirdTill.getSlice(sku))
                .isLessThanOrEqualTo(1);

        hubs.putItem(sku, Map.of("blocked", true));
        hubs.waitForPropagation();
        List.of(firstTill, secondTill, thirdTill).forEach(till -> assertRefused(till, sku, "item_blocked"));

        hubs.putItem(sku, Map.of("blocked", false));
        sellWithRetries(secondTill, sku, 1);
        assertBalance(sku, 0, 0, 1);
    }

    /** One test, because each reclaim takes 15 s. Each item plays one scenario through the same two cuts. */
    @Test
    void stormOversellsWithinTheLimitAndCompensatesEachOverrunOnce() throws IOException {
        String reclaimed = launchItem();
        String deserted = launchItem();
        String strict = launchItem();
        String removed = launchItem();
        String recalled = launchItem();
        String rolling = launchItem();
        hubs.putItem(strict, Map.of("oversell_limit", 0));

        chain.partitionStore(1);
        hubs.putItem(recalled, Map.of("blocked", true));
        for (String sku : List.of(removed, recalled)) {
            hubs.adjustItem(sku, Map.of("quantity", -STOCK, "reason", "damaged"), "remove-" + sku);
        }
        for (String sku : List.of(reclaimed, strict, removed, recalled, rolling)) {
            firstTill.sellItem(sku, SLICE);
        }
        assertRefused(firstTill, reclaimed, "insufficient_stock");

        waitUntilReclaimable(1);
        sellWithRetries(secondTill, reclaimed, STOCK);
        sellWithRetries(secondTill, deserted, STOCK);
        sellWithRetries(secondTill, strict, STOCK - SLICE);
        List.of(reclaimed, deserted, strict).forEach(sku -> assertRefused(thirdTill, sku, "insufficient_stock"));
        sellThroughASecondCut(rolling);

        chain.reconnectStore(1);
        chain.reconnectStore(2);
        assertCompensations(reclaimed, tuple(SLICE, "backorder"));
        assertCompensations(removed, tuple(SLICE, "backorder"));
        assertCompensations(recalled, tuple(SLICE, "refund"));
        assertCompensations(rolling, tuple(SLICE, "backorder"));
        assertCompensations(deserted);
        assertCompensations(strict);
        assertRefused(firstTill, deserted, "insufficient_stock");
        assertRefused(firstTill, recalled, "item_blocked");
        assertDeliveryRepaysDebtFirst(reclaimed);
        chain.assertCleanAudit();
    }

    /** Store 2 takes all the stock, reclaimed units included, and is cut off too. The limit allows no second reclaim. */
    private void sellThroughASecondCut(String sku) throws IOException {
        assertThat(hubs.getItem(sku).oversellLimit()).isEqualTo(SLICE);
        waitUntilAsserted(() -> {
            secondTill
                    .getApi()
                    .sendRequest("POST", "/v1/prefetch", Map.of("lines", List.of(Till.createLine(sku, STOCK))));
            assertThat(secondTill.getSlice(sku)).isEqualTo(STOCK);
        });
        chain.partitionStore(2);
        secondTill.sellItem(sku, STOCK);
        waitUntilReclaimable(2);
        assertRefused(thirdTill, sku, "insufficient_stock");
    }

    private void assertDeliveryRepaysDebtFirst(String sku) {
        assertBalance(sku, 0, SLICE, STOCK + SLICE);
        deliverItem(thirdTill, sku, SLICE - 1);
        assertBalance(sku, 0, 1, STOCK + SLICE);
        assertRefused(thirdTill, sku, "insufficient_stock");

        deliverItem(thirdTill, sku, 2);
        sellWithRetries(thirdTill, sku, 1);
        assertBalance(sku, 0, 0, STOCK + SLICE + 1);
        assertCompensations(sku, tuple(SLICE, "backorder"));
    }

    /** Returns a new item of which every store holds {@link #SLICE} units, and the pool none. */
    private String launchItem() {
        String sku = chain.createItem(0);
        hubs.adjustItem(sku, Map.of("quantity", STOCK, "reason", "launch", "allocation", "even"), "launch-" + sku);
        hubs.waitForPropagation();
        return sku;
    }

    private void waitUntilReclaimable(int store) {
        waitUntilAsserted(() -> assertThat(hubs.api()
                        .getJson("/v1/stores/" + store)
                        .path("is_reclaimable")
                        .asBoolean())
                .isTrue());
    }

    /** A borrow may miss its deadline on a slow machine. That refuses the sale, but must never strand the units. */
    private static void sellWithRetries(Till till, String sku, long quantity) {
        waitUntilAsserted(() -> {
            ApiResponse sale = till.postSale(sku, quantity);
            assertThat(sale.status()).as("%s", sale).isEqualTo(201);
        });
    }

    private static void deliverItem(Till till, String sku, long quantity) {
        till.postOperation("/v1/deliveries", Map.of("lines", List.of(Till.createLine(sku, quantity))))
                .requireSuccess();
    }

    private static void assertRefused(Till till, String sku, String expectedCode) {
        ApiResponse sale = till.postSale(sku, 1);
        assertThat(sale.getProblemCode()).as("%s", sale).isEqualTo(expectedCode);
    }

    private void assertBalance(String sku, long onHand, long debt, long sold) {
        waitUntilAsserted(() -> assertThat(hubs.getItem(sku))
                .extracting(ItemDocument::onHand, ItemDocument::debt, ItemDocument::sold)
                .containsExactly(onHand, debt, sold));
    }

    private void assertCompensations(String sku, Tuple... expected) {
        for (int hub : TestChain.HUBS) {
            assertThat(chain.getHub(hub).listCompensations())
                    .filteredOn(compensation -> sku.equals(compensation.sku()))
                    .extracting(Compensation::quantity, Compensation::action)
                    .as("compensations of %s at hub %d", sku, hub)
                    .containsExactly(expected);
        }
    }
}
