package com.valmere.escrow.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.NewCatalog;
import com.valmere.escrow.bench.chain.SimulatedChain;
import com.valmere.escrow.bench.distributed.DistributedRun;
import com.valmere.escrow.bench.distributed.ResultFiles;
import com.valmere.escrow.bench.distributed.RunResults;
import com.valmere.escrow.bench.load.LoadResult;
import com.valmere.escrow.bench.load.Measurements.Counter;
import com.valmere.escrow.bench.load.Window;
import com.valmere.escrow.bench.scenario.FlashSaleScenario.Round;
import com.valmere.escrow.bench.scenario.PeakScenario.Prefetch;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.traffic.OperationMix;
import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each scenario that needs no real process on a small simulated chain. All times here are virtual. */
class SimulatedScenarioTest {
    private static final int STORE_COUNT = 6;
    private static final TrafficSettings SETTINGS =
            new TrafficSettings(1, STORE_COUNT, 60, 200, 600, null, TrafficSettings.Stocking.SHELVES);

    private final Chain chain = new SimulatedChain(1, STORE_COUNT, 2);

    @Test
    void peakSellsThroughACut() throws IOException {
        Figures figures = new PeakScenario(
                        SETTINGS, Duration.ofSeconds(1), Duration.ofSeconds(24), Prefetch.BOTH, List.of(2))
                .run(chain, _ -> {});

        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        assertThat(figures.getValue("sales_per_s")).isBetween(55.0, 65.0);
        assertThat(figures.getValue("partitioned_sales")).isPositive();
        assertThat(figures.getValue("no_prefetch_exhausted_points_pct")).isZero();
        assertThat(figures.getValue("no_prefetch_borrow_pct")).isGreaterThan(figures.getValue("borrow_pct"));
    }

    @Test
    void anExhaustedPointsRefusalIsFalseOnlyOnANewChain() throws IOException {
        Duration duration = Duration.ofSeconds(1);
        Traffic traffic = SETTINGS.createStockedTraffic(OperationMix.SALES_ONLY, duration);
        CheckedRun firstRun = CheckedRun.importAndStart(chain, traffic, _ -> {});
        LoadResult load = chain.await(firstRun.startLoad(
                CheckedRun.listStores(chain), CheckedRun.createWindow(chain, Duration.ZERO, duration)));
        chain.sleep(Duration.ofSeconds(5));
        CheckedRun secondRun = new CheckedRun(chain, traffic, _ -> {});

        load.measurements().add(Counter.EXHAUSTED_POINTS_REFUSALS, 3);

        assertThat(firstRun.countFalseRefusals(load).saleCount()).isEqualTo(3);
        assertThat(secondRun.countFalseExhaustedRefusals(load)).isZero();
    }

    @Test
    void importsAndDeliveriesEndNoLease() throws IOException {
        Figures figures = new ImportScenario(chain, chain, SETTINGS, _ -> {})
                .run(new NewCatalog(STORE_COUNT, 3_000, 20_000, 1), Duration.ZERO, Duration.ofSeconds(1));

        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        for (String phase : List.of("import", "stock", "delivery")) {
            assertThat(figures.getValue(phase + "_sales")).isPositive();
            assertThat(figures.getValue(phase + "_lost_leases")).isZero();
        }
    }

    @Test
    void membersGetEveryExpectedAnswer() {
        Figures figures = new MembersScenario(chain, GiftCardHasher.createInsecure(), _ -> {}).run(200, 600, 30);

        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        assertThat(figures.getValue("expiry_writes_per_s")).isGreaterThan(1_000);
    }

    @Test
    void flashSaleSellsOutWithinTheBound() {
        List<Round> rounds = List.of(Round.CONNECTED, Round.DESERTED, Round.BUSY_EVEN, Round.DESERTED_DELIVERED);

        Figures figures = new FlashSaleScenario(1, 600, Duration.ofSeconds(60), Duration.ofSeconds(5), rounds, null)
                .run(chain, true, _ -> {});

        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        assertThat(figures.getValue("connected_sold")).isEqualTo(600);
        assertThat(figures.getValue("deserted_sold")).isEqualTo(600);
        assertThat(figures.getValue("busy_even_sold")).isBetween(600.0, 700.0);
        assertThat(figures.getValue("deserted_delivered_sold")).isEqualTo(600);
    }

    @ParameterizedTest
    @EnumSource
    void flappingLinksHoardNothing(TrafficSettings.Stocking stocking) throws IOException {
        TrafficSettings settings = new TrafficSettings(1, STORE_COUNT, 60, 200, 600, null, stocking);

        Figures figures =
                new FlapScenario(settings, Duration.ofSeconds(10), Duration.ofSeconds(60)).run(chain, _ -> {});

        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        assertThat(figures.getValue("epochs")).isPositive();
        assertThat(figures.getValue("slice_ratio")).isBetween(0.9, 1.1);
    }

    @ParameterizedTest
    @EnumSource
    void longCutIsMerged(TrafficSettings.Stocking stocking) throws IOException {
        TrafficSettings settings = new TrafficSettings(1, STORE_COUNT, 0.2, 200, 600, null, stocking);

        Figures figures =
                new LongCutScenario(settings, Duration.ofHours(6), Duration.ofSeconds(20)).run(chain, _ -> {});

        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        assertThat(figures.getValue("lines")).isGreaterThan(5_000);
        assertThat(figures.getValue("false_line_pct")).isLessThanOrEqualTo(0.1);
    }

    @Test
    void distributedPeakChecksTotalsAgainstEveryResultFile(@TempDir Path directory) throws IOException {
        ResultFiles files = new ResultFiles(directory);
        DistributedRun run = new DistributedRun(
                chain,
                SETTINGS,
                SETTINGS.createStockedTraffic(OperationMix.ALL, Duration.ofSeconds(10)),
                files,
                _ -> {});
        run.importTraffic();
        run.stockShelves();
        run.saveInitialState();
        Window window = CheckedRun.createWindow(chain, Duration.ZERO, Duration.ofSeconds(10));
        run.runLoad(new StoreGroups(List.of(1), List.of(2, 3, 4, 5, 6)), window, true, 0);
        assertThat(new RunResults(files).reportPeak().getErrors().getDescriptions())
                .singleElement()
                .asString()
                .contains("no result of 'check'");

        run.saveFinalState();
        Figures figures = new RunResults(files).reportPeak();
        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        assertThat(figures.getValue("checked_operations")).isPositive();
        assertThat(figures.getValue("p99_ms")).isPositive();
        assertThat(directory.resolve("seconds.csv")).content().contains("\nall,5,");

        Window laterWindow = CheckedRun.createWindow(chain, Duration.ZERO, Duration.ofSeconds(1));
        run.runLoad(new StoreGroups(List.of(), List.of(4)), laterWindow, true, 0);
        assertThatThrownBy(() -> new RunResults(files)).hasMessageContaining("different runs");

        Files.delete(directory.resolve("load-4.v1.json.gz"));
        run.saveFinalState();
        assertThat(new RunResults(files).reportPeak().getErrors().getDescriptions())
                .satisfiesExactly(
                        error -> assertThat(error).contains("item totals"),
                        error -> assertThat(error).contains("the hubs archived"));
    }
}
