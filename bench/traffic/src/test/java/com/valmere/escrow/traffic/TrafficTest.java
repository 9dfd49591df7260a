package com.valmere.escrow.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.Operation.Sale;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.json.OperationParser;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficTest {
    private static final int STORE_COUNT = 18;
    private static final Traffic TRAFFIC =
            Traffic.createSynthetic(1, STORE_COUNT, 600, 400_000, 120_000, OperationMix.ALL);
    private static final List<TillRequest> REQUESTS = generateRequests(TRAFFIC, 1, 200_000);
    private static final List<Sale> SALES = selectSales(REQUESTS);
    private static final List<Line> LINES =
            SALES.stream().flatMap(sale -> sale.lines().stream()).toList();

    @Test
    void basketSizesHaveTheSpecifiedDistribution() {
        int[] sizes =
                SALES.stream().mapToInt(sale -> sale.lines().size()).sorted().toArray();

        assertThat((double) LINES.size() / SALES.size()).isCloseTo(10, withinPercentage(2));
        assertThat(sizes[sizes.length / 2]).isEqualTo(8);
        assertThat(sizes[sizes.length * 99 / 100]).isBetween(39, 41);
    }

    @Test
    void linesHaveTheSpecifiedShares() {
        long stapleIndex = 391_999;

        assertThat(getShare(LINES, line -> line.quantity() == 1)).isCloseTo(0.79, withinPercentage(2));
        assertThat(getShare(LINES, line -> getProduct(line).isWeighed())).isCloseTo(0.09, withinPercentage(12));
        assertThat(getShare(LINES, line -> getProduct(line).isScarce())).isCloseTo(1 / 20_000.0, withinPercentage(30));
        assertThat(getShare(SALES, sale -> sale.lines().getFirst().itemKey() == stapleIndex))
                .isCloseTo(0.5, withinPercentage(2));
    }

    @Test
    void loyaltyHasTheSpecifiedShares() {
        Set<Long> homeKeys = IntStream.range(0, 120_000)
                .filter(index -> TRAFFIC.members().getHomeStore(index) == 1)
                .mapToObj(index -> Keys.ofAccount(TRAFFIC.members().getAccount(index)))
                .collect(Collectors.toSet());

        assertThat(getShare(SALES, sale -> sale.accountKey() != Operation.NO_ACCOUNT))
                .isCloseTo(0.85, withinPercentage(1));
        assertThat(getShare(SALES, sale -> homeKeys.contains(sale.accountKey())))
                .isCloseTo(0.85 * 0.78, withinPercentage(3));
        assertThat(getShare(SALES, sale -> sale.redeemPoints() > 0)).isCloseTo(0.03, withinPercentage(5));
    }

    @Test
    void everyOperationOfATillOccursAndIsAValidRequest() {
        OperationParser parser = new OperationParser(_ -> 0, GiftCardHasher.createInsecure());
        Map<OperationType, List<TillRequest>> byType =
                REQUESTS.stream().collect(Collectors.groupingBy(request -> OperationType.of(request.operation())));

        assertThat(byType).containsOnlyKeys(EnumSet.range(OperationType.SALE, OperationType.SUPPLIER_CHARGE));
        assertThat(byType.get(OperationType.RETURN)).hasSizeBetween(900, 1_100);
        assertThat(SALES).anyMatch(sale -> !sale.giftCards().isEmpty());
        byType.forEach((type, requests) -> requests.stream().limit(100).forEach(request -> {
            byte[] body = Traffic.createWriter(TRAFFIC.getProducts()).encodeRequest(request);
            assertThat(parser.parseRequest(type, body, "CODE").request().identity())
                    .isEqualTo(request.identity());
        }));
    }

    @Test
    void storesDifferInSizeAndAssortment() {
        StoreSizes sizes = new StoreSizes(1_800, 60_000);
        double[] rates = IntStream.rangeClosed(1, 1_800)
                .mapToDouble(sizes::getSalesPerSecond)
                .sorted()
                .toArray();
        Set<Long> items = collectItems(SALES);
        Set<Long> otherItems = collectItems(selectSales(generateRequests(TRAFFIC, 2, 20_000)));

        assertThat(rates[1_799] / rates[900]).isCloseTo(3.4, withinPercentage(1));
        assertThat(items).hasSizeBetween(37_000, 37_700);
        assertThat(getShare(List.copyOf(otherItems), items::contains)).isBetween(0.1, 0.5);
    }

    @Test
    void stockIsAWeekOfDemandExceptForScarceItems() {
        long quantity = LINES.stream().mapToLong(Line::quantity).sum();
        double weeklyQuantity = 600.0 * BasketModel.STOCK_DURATION_SECONDS * quantity / SALES.size();
        List<Product> products = TRAFFIC.getProducts();

        assertThat((double) products.stream().mapToLong(Product::stock).sum())
                .isCloseTo(weeklyQuantity, withinPercentage(15));
        assertThat(products.stream().filter(Product::isScarce))
                .hasSize(8_000)
                .allMatch(product -> product.stock() < STORE_COUNT);
    }

    @Test
    void seedDeterminesTheOperations() {
        assertThat(generateRequests(TRAFFIC, 1, 1_000)).isEqualTo(REQUESTS.subList(0, 1_000));
        assertThat(generateRequests(TRAFFIC.forLoad(1), 1, 1_000)).isNotEqualTo(REQUESTS.subList(0, 1_000));
    }

    @Test
    void popularityDrifts() {
        List<Line> today =
                TRAFFIC.baskets().createSource(1, new SplittableRandom(3)).createBasket(0);
        List<Line> tomorrow =
                TRAFFIC.baskets().createSource(1, new SplittableRandom(3)).createBasket(86_400_000);

        assertThat(tomorrow).hasSameSizeAs(today).isNotEqualTo(today);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 64, 66, 1_000, 61_225, 61_226, 70_000})
    void everyCatalogSizeWorks(int itemCount) {
        Traffic traffic = Traffic.createSynthetic(1, 5, 10, itemCount, 3, OperationMix.CHECKOUT);

        assertThat(collectItems(selectSales(generateRequests(traffic, 5, 2_000))))
                .allMatch(index -> index >= 0 && index < itemCount);
    }

    @Test
    void recordedBasketsAreReplayedInOrder() {
        BasketModel model = new RecordedBaskets(
                BasketFile.parseRows(List.of("\uFEFFmilk, tea", "", "milk,,")), new StoreSizes(1, 1));
        BasketModel.Source source = model.createSource(1, new SplittableRandom(1));

        assertThat(model.getProducts())
                .containsExactly(new Product("milk", false, 604_800, false), new Product("tea", false, 302_400, false));
        assertThat(Stream.generate(() -> source.createBasket(0).size()).limit(4))
                .containsExactlyInAnyOrder(1, 1, 2, 2);
        assertThatThrownBy(() -> new RecordedBaskets(
                        BasketFile.parseRows(List.of("milk", "x".repeat(65))), new StoreSizes(1, 1)))
                .hasMessageStartingWith("line 2:");
    }

    private static List<TillRequest> generateRequests(Traffic traffic, int store, int count) {
        OperationSource source = traffic.createSource(store, 0);
        List<TillRequest> requests = new ArrayList<>();
        for (int sequence = 0; sequence < count; sequence++) {
            requests.add(new TillRequest(new Identity("1", sequence), source.createOperation(0), null, null));
            source.recordSuccess(requests.getLast(), "CODE");
        }
        return requests;
    }

    private static List<Sale> selectSales(List<TillRequest> requests) {
        return requests.stream()
                .map(TillRequest::operation)
                .filter(Sale.class::isInstance)
                .map(Sale.class::cast)
                .toList();
    }

    private static Set<Long> collectItems(List<Sale> sales) {
        return sales.stream()
                .flatMap(sale -> sale.lines().stream())
                .map(Line::itemKey)
                .collect(Collectors.toSet());
    }

    private static Product getProduct(Line line) {
        return TRAFFIC.getProducts().get((int) line.itemKey());
    }

    private static <T> double getShare(List<T> values, Predicate<T> predicate) {
        return (double) values.stream().filter(predicate).count() / values.size();
    }
}
