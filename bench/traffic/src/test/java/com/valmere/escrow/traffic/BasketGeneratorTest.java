package com.valmere.escrow.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.traffic.BasketHistory.Basket;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The expected values are those of 30 stores of the Complete Journey 2.0 data. */
class BasketGeneratorTest {
    private static final BasketHistory HISTORY = BasketGenerator.generateHistory(1);
    private static final List<Basket> BASKETS =
            HISTORY.stores().stream().flatMap(List::stream).toList();

    @Test
    void basketSizesMatchRealOnes() {
        int[] sizes = BASKETS.stream()
                .mapToInt(basket -> basket.lines().size())
                .sorted()
                .toArray();

        assertThat(sizes.length).isCloseTo(51_147, withinPercentage(2));
        assertThat(IntStream.of(sizes).average().orElseThrow()).isCloseTo(9.78, withinPercentage(3));
        assertThat(sizes[sizes.length / 2]).isEqualTo(5);
        assertThat(sizes[sizes.length * 99 / 100]).isCloseTo(58, withinPercentage(4));
        assertThat(streamLines(BASKETS).mapToLong(Line::quantity).average().orElseThrow())
                .isCloseTo(1.306, withinPercentage(1));
    }

    @Test
    void popularityMatchesRealBaskets() {
        List<Long> basketCounts =
                countBasketsByItem(BASKETS).sorted(Comparator.reverseOrder()).toList();

        assertThat(basketCounts.size()).isCloseTo(40_349, withinPercentage(3));
        assertThat(basketCounts.getFirst()).isCloseTo(5_898, withinPercentage(10));
        assertThat(basketCounts.get(999)).isCloseTo(73, withinPercentage(10));
        assertThat(basketCounts.get(9_999)).isCloseTo(10, withinPercentage(10));
    }

    @Test
    void assortmentsMatchRealStores() {
        List<Long> basketCounts = HISTORY.stores().stream()
                .flatMap(BasketGeneratorTest::countBasketsByItem)
                .toList();

        assertThat(basketCounts.size()).isCloseTo(204_296, withinPercentage(3));
        assertThat((double) Collections.frequency(basketCounts, 1L) / basketCounts.size())
                .isCloseTo(0.606, withinPercentage(5));
    }

    private static Stream<Long> countBasketsByItem(List<Basket> baskets) {
        return streamLines(baskets)
                .collect(Collectors.groupingBy(Line::itemKey, Collectors.counting()))
                .values()
                .stream();
    }

    private static Stream<Line> streamLines(List<Basket> baskets) {
        return baskets.stream().flatMap(basket -> basket.lines().stream());
    }
}
