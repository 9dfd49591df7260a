package com.valmere.escrow.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InventoryTest {
    private static final int SALE_COUNT = 400_000;
    private static final Duration DURATION = Duration.ofDays(1);
    private static final int ACCOUNT_COUNT = 5_000;

    private final Traffic traffic = createTraffic(SALE_COUNT);

    @Test
    void shelvesHoldOneAndAHalfTimesTheDemandOfEachItem() {
        long[] demand = new long[traffic.getProducts().size()];
        BasketModel.Source source = traffic.baskets().createSource(1, new SplittableRandom(1));
        for (int sale = 0; sale < SALE_COUNT; sale++) {
            source.createBasket(DURATION.toMillis() * sale / SALE_COUNT)
                    .forEach(line -> demand[(int) line.itemKey()] += line.quantity());
        }

        assertThat(Objects.requireNonNull(traffic.inventory()).drawStock(1))
                .hasSizeGreaterThan(100)
                .allSatisfy(line -> assertThat((double) line.quantity())
                        .isCloseTo(1.5 * demand[(int) line.itemKey()], withinPercentage(5)));
    }

    @Test
    void salesNeverExceedTheShelves() {
        Traffic understocked = createTraffic(0);
        long[] stock =
                understocked.getProducts().stream().mapToLong(Product::stock).toArray();
        OperationSource source = understocked.createSource(1, 0);

        assertThatThrownBy(() -> {
                    for (int index = 0; index < SALE_COUNT; index++) {
                        ((Operation.Sale) source.createOperation(0))
                                .lines()
                                .forEach(line -> stock[(int) line.itemKey()] -= line.quantity());
                    }
                })
                .hasMessageContaining("shelves of store 1 are empty");

        assertThat(LongStream.of(stock).min()).hasValue(0);
    }

    @Test
    void redemptionTakesBetweenATenthAndAllOfTheBalance() {
        long[] balances = IntStream.range(0, ACCOUNT_COUNT)
                .mapToLong(traffic.members()::getPoints)
                .toArray();
        assertThat(LongStream.of(balances).sorted().toArray()[ACCOUNT_COUNT / 2])
                .isCloseTo(400, withinPercentage(5));
        OperationSource source = traffic.createSource(1, 0);
        List<Double> redeemedShares = new ArrayList<>();

        for (int sequence = 0; sequence < SALE_COUNT; sequence++) {
            Operation.Sale sale = (Operation.Sale) source.createOperation(0);
            if (sequence % 2 == 0) {
                source.recordRefusal(sale);
            } else if (sale.accountKey() != Operation.NO_ACCOUNT) {
                int account = Members.getIndex(sale.accountKey());
                if (sale.redeemPoints() > 0) {
                    redeemedShares.add((double) sale.redeemPoints() / (double) balances[account]);
                }
                balances[account] += sale.earnPoints() - sale.redeemPoints();
                source.recordSuccess(new TillRequest(new Identity("1", sequence), sale, null, null), null);
            }
        }

        assertThat(redeemedShares).allMatch(share -> share >= 0.1 && share <= 1);
        assertThat(redeemedShares.stream().collect(Collectors.averagingDouble(Double::doubleValue)))
                .isCloseTo(0.55, withinPercentage(4));
    }

    @Test
    void connectedStoreRedeemsNoPointsOfAnotherStoresBacklog() {
        Inventory inventory = Objects.requireNonNull(traffic.inventory());
        inventory.importState(new Inventory.StoreState(2, List.of(), Map.of(7, 1_000L, 8, -10L)));

        assertThat(inventory.takePoints(1, 7, 1)).isEqualTo(traffic.members().getPoints(7));
        assertThat(inventory.takePoints(1, 8, 1)).isEqualTo(traffic.members().getPoints(8) - 10);
        assertThat(inventory.takePoints(2, 7, 1)).isEqualTo(1_000);
    }

    @Test
    void wrongRecordsHaveTheSpecifiedErrors() {
        List<Line> stock = Collections.nCopies(100_000, new Line(0, 1_000, Line.NO_PRICE));

        long[] errors = Shelf.drawWrongRecords(stock, new SplittableRandom(1)).stream()
                .mapToLong(line -> line.quantity() - 1_000)
                .filter(error -> error != 0)
                .toArray();

        assertThat(errors.length).isCloseTo(60_000, withinPercentage(1));
        assertThat(LongStream.of(errors).map(Math::abs).average().orElseThrow()).isCloseTo(3, withinPercentage(2));
        assertThat(LongStream.of(errors).average().orElseThrow()).isBetween(-0.05, 0.05);
    }

    private static Traffic createTraffic(int saleCount) {
        return Traffic.createSynthetic(1, 1, 1, 200, ACCOUNT_COUNT, OperationMix.SALES_ONLY)
                .withShelves(_ -> new SalesPlan(saleCount, DURATION));
    }
}
