package com.valmere.escrow.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.bench.baskets.BasketsScenario;
import com.valmere.escrow.bench.baskets.BasketsScenario.Schedule;
import com.valmere.escrow.bench.baskets.BasketsScenario.StockSource;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.SimulatedChain;
import com.valmere.escrow.traffic.BasketGenerator;
import com.valmere.escrow.traffic.BasketHistory;
import com.valmere.escrow.traffic.BasketHistory.Basket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays a few generated baskets on a simulated chain. All times here are virtual. */
class BasketsScenarioTest {
    private static final int STORE_COUNT = 4;
    private static final int BASKETS_PER_STORE = 200;
    private static final int ITEM_COUNT = 2_000;
    private static final BasketHistory HISTORY = createHistory();
    private static final Schedule FIRST_DAY = new Schedule(1, 1, Duration.ofSeconds(5), Duration.ofSeconds(1), false);

    private final SimulatedChain chain = new SimulatedChain(1, STORE_COUNT, 1);

    @ParameterizedTest
    @EnumSource(names = {"DELIVERED", "IMPORTED"})
    void cutOffStoresSellAllTheirGoodsAfterARunOnStaples(StockSource source) {
        Schedule schedule = new Schedule(2, 2, Duration.ofSeconds(5), Duration.ofSeconds(1), true);

        Figures figures = new BasketsScenario(1, HISTORY, source, false, false, schedule).run(chain, _ -> {});

        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        assertThat(figures.getValue("staple_run_connected_baskets")).isPositive();
        assertThat(figures.getValue("tuning_day2_cut_baskets")).isBetween(90.0, 100.0);
        assertThat(figures.getValue("held_out_day2_cut_baskets")).isBetween(90.0, 100.0);
        assertThat(figures.getValue("day2_cut_refusal_pct")).isZero();
        assertThat(figures.getValue("day2_cut_even_split_refusal_pct")).isGreaterThan(30);
        assertThat(figures.getValue("oversold_units")).isZero();
    }

    @Test
    void refusalsOfUnlocatedStockAreAllFalse() {
        Figures figures =
                new BasketsScenario(1, HISTORY, StockSource.UNLOCATED, false, false, FIRST_DAY).run(chain, _ -> {});

        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        assertThat(figures.getValue("day1_cut_false_refusal_pct"))
                .isPositive()
                .isEqualTo(figures.getValue("day1_cut_refusal_pct"));
        assertThat(figures.getValue("day1_connected_in_stock_borrow_pct"))
                .isPositive()
                .isEqualTo(figures.getValue("day1_connected_borrow_pct"));
    }

    @Test
    void goodsInHandSellWhatWrongRecordsRefuse() {
        Figures plain =
                new BasketsScenario(1, HISTORY, StockSource.IMPORTED, true, false, FIRST_DAY).run(chain, _ -> {});
        Figures inHand =
                new BasketsScenario(1, HISTORY, StockSource.IMPORTED, true, true, FIRST_DAY).run(chain, _ -> {});

        assertThat(plain.getErrors().getDescriptions()).isEmpty();
        assertThat(plain.getValue("day1_cut_false_refusal_pct")).isLessThan(plain.getValue("day1_cut_refusal_pct"));
        assertThat(inHand.getErrors().getDescriptions()).isEmpty();
        assertThat(inHand.getValue("day1_cut_refusal_pct")).isZero();
        assertThat(inHand.getValue("found_units")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"sold", "compensated", "adjusted"})
    void wrongItemTotalIsReported(String field) {
        Chain tampered = new TamperingChain(
                chain,
                AnswerCheckTest.changeBody(
                        "/v1/items?", body -> body.at("/items/0").asObject().put(field, 999)));

        Figures figures =
                new BasketsScenario(1, HISTORY, StockSource.IMPORTED, false, false, FIRST_DAY).run(tampered, _ -> {});

        assertThat(figures.getErrors().getDescriptions()).anyMatch(error -> error.contains("999"));
    }

    private static BasketHistory createHistory() {
        BasketHistory full = BasketGenerator.generateHistory(1);
        List<List<Basket>> stores = full.stores().stream()
                .limit(STORE_COUNT)
                .map(baskets -> baskets.stream()
                        .map(basket -> new Basket(
                                basket.accountIndex(),
                                basket.lines().stream()
                                        .filter(line -> line.itemKey() < ITEM_COUNT)
                                        .toList()))
                        .filter(basket -> !basket.lines().isEmpty())
                        .limit(BASKETS_PER_STORE)
                        .toList())
                .toList();
        return new BasketHistory(full.skus().subList(0, ITEM_COUNT), full.accountCount(), stores);
    }
}
