package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.systemtests.harness.ChainExtension;
import com.valmere.escrow.systemtests.harness.CommandResult;
import com.valmere.escrow.systemtests.harness.DedicatedChain;
import com.valmere.escrow.systemtests.harness.StartsChain;
import com.valmere.escrow.systemtests.harness.TestChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scenarios that need real processes, for a second or two each. No assertion depends on their speed. */
@ExtendWith(ChainExtension.class)
class BenchCommandTest {
    @TempDir
    private Path directory;

    @Test
    @DedicatedChain(storeCount = 2)
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    void scenariosPassTheirChecks(TestChain chain) throws IOException {
        assertThat(runBench(
                        chain,
                        "store --seed 1 --items 100 --warmup-s 0 --duration-s 1 --saturated-s 1 --tills 8 --work-dir",
                        directory))
                .containsKeys("p99_ms", "floor_p99_ms", "cpu_ms_per_sale", "pss_mib", "saturated_sales_per_s");
        assertThat(runBench(
                        chain,
                        "failover --seed 2 --items 100 --rate 100 --rounds 1 --warmup-s 0 --fault-s 0.5 --recovery-s 0"
                                + " --faults kill,pause,hub_loss,shard_stalls,hub_cut"))
                .containsKeys(
                        "kill_max_gap_ms",
                        "pause_max_gap_ms",
                        "hub_loss_max_covered_sale_ms",
                        "hub_cut_false_refusals");

        assertThat(runBench(chain, "orders --seed 5 --rate 100 --warmup-s 0 --duration-s 1"))
                .containsEntry("orders_per_s", "100.000");

        Path baskets = Files.writeString(directory.resolve("baskets.csv"), "whole milk,tea\nrolls/buns\n");
        assertThat(runBench(
                        chain, "peak --seed 3 --warmup-s 0 --duration-s 1.5 --prefetch on --cut 2 --baskets", baskets))
                .containsKeys("sales_per_s", "p99_ms", "borrow_pct", "false_refusal_pct");
        assertThat(chain.getHubs().getItem("rolls/buns").sold()).isPositive();

        assertThat(runBench(
                        chain,
                        "storm --seed 4 --items 100 --accounts 100 --backlog 5000 --warmup-s 2 --duration-s 1 --kill-after-s 0 --work-dir",
                        directory))
                .containsEntry("backlog", "5000")
                .containsEntry("compensations", "4")
                .containsKeys("balances_ms", "history_ms", "recovering_p99_ms");

        assertThat(runBench(chain, "baskets --seed 5 --days 1 --day-s 0.5 --allocation-s 0 --baskets", baskets))
                .containsEntry("day1_cut_baskets", "1")
                .containsEntry("day1_cut_refusal_pct", "0.0000");
    }

    @Test
    @StartsChain
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    void emulatedStoresOfTwoDriversPassTheAuditAfterALeaderIsKilled() throws IOException {
        try (ProcessChain chain = ProcessChain.startTemporaryHubs(directory, 1, 1)) {
            String command =
                    "bench hub --seed 5 --stores 12 --load-divisor 2 --items 400 --accounts 200 --backlog 20000"
                            + " --warmup-s 0 --duration-s 1 --fetch-import --kill-after-s 0.3 --statements 20 --drivers 2 --dir "
                            + chain.getDirectory().root() + " --driver ";
            CompletableFuture<CommandResult> secondDriver = CompletableFuture.supplyAsync(
                    () -> CommandResult.runEscrow((Object[]) (command + 2).split(" ", -1)),
                    Thread.ofPlatform().daemon()::start);
            Map<String, String> figures =
                    parseFigures(CommandResult.runEscrow((Object[]) (command + 1).split(" ", -1)));

            assertThat(figures).containsKeys("storm1_balances_ms", "storm1_history_ms", "storm1_expired_sessions");
            assertThat(Long.parseLong(figures.get("checked_operations"))).isGreaterThan(10_000);
            assertThat(Long.parseLong(figures.get("statement_entries"))).isPositive();
            assertThat(Long.parseLong(figures.get("import_allowance_bytes"))).isPositive();
            assertThat(Double.parseDouble(figures.get("hub_cores"))).isPositive();
            assertThat(parseFigures(secondDriver.join()))
                    .containsEntry("checked_operations", figures.get("checked_operations"));
        }
    }

    @Test
    void invalidOptionIsAUsageError() {
        assertThat(CommandResult.runEscrow("bench", "peak", "--rate", "0").requireFailure(2))
                .contains("--rate");
        assertThat(CommandResult.runEscrow("bench", "store", "--items", "3").requireFailure(2))
                .contains("--items");
    }

    @Test
    void missingPeerIsReportedBeforeTheRun() {
        assertThat(CommandResult.runEscrow("bench", "store", "--peers", "valkey", "--peer-bin", directory)
                        .requireFailure(1))
                .contains("valkey-server is not in " + directory);
    }

    /** Returns the figures of a run that passed. The arguments are the words of {@code options}, then {@code paths}. */
    private static Map<String, String> runBench(TestChain chain, String options, Path... paths) {
        Object[] arguments = Stream.concat(Arrays.stream(("bench " + options).split(" ", -1)), Arrays.stream(paths))
                .toArray();
        return parseFigures(chain.runCommand(arguments));
    }

    private static Map<String, String> parseFigures(CommandResult result) {
        Map<String, String> figures = Arrays.stream(
                        result.requireSuccess().strip().split(" ", -1))
                .map(pair -> pair.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        assertThat(figures).containsEntry("errors", "0");
        assertThat(Long.parseLong(figures.get("checked_operations"))).isPositive();
        return figures;
    }
}
