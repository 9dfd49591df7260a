package com.valmere.escrow.bench.commands;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.Call;
import com.valmere.escrow.bench.chain.Chain;
import com.valmere.escrow.bench.chain.HubApi;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.FlashSaleScenario;
import com.valmere.escrow.bench.scenario.FlashSaleScenario.Round;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "flash-sale",
        description = "Sells a scarce item to three times as many customers, with and without stores that are cut off.",
        footer = {"  escrow bench flash-sale", "  escrow bench flash-sale --rounds connected,deserted --units 4000"})
final class FlashSaleCommand extends ScenarioCommand {
    @Option(
            names = "--units",
            paramLabel = "N",
            defaultValue = "40000",
            converter = OptionTypes.PositiveCount.class,
            description = "The stock. Default: ${DEFAULT-VALUE}.")
    private int unitCount;

    @Option(
            names = "--duration-s",
            paramLabel = "SECONDS",
            defaultValue = "60",
            converter = OptionTypes.PositiveSeconds.class,
            description = "How long customers come in each round. Default: ${DEFAULT-VALUE}.")
    private Duration duration;

    @Option(
            names = "--cut-after-s",
            paramLabel = "SECONDS",
            defaultValue = "5",
            converter = OptionTypes.Seconds.class,
            description = "When the rounds busy and deserted cut stores off. Default: ${DEFAULT-VALUE}.")
    private Duration timeBeforeCut;

    @Option(
            names = "--rounds",
            paramLabel = "ROUND",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
    private List<Round> rounds = List.of(Round.values());

    @Option(
            names = "--reclaim-policy",
            paramLabel = "POLICY",
            description = "Set the chain's reclaim_policy first, such as full, forecast or none.")
    private @Nullable String reclaimPolicy;

    @Option(names = "--skip-audit", description = "Leave the audit, which reads all history, to a later run.")
    private boolean skipsAudit;

    @ArgGroup(exclusive = false)
    private @Nullable ScheduleOptions schedule;

    private static final class ScheduleOptions extends StepCommand.CutOption {
        @Option(
                names = "--start-at",
                paramLabel = "UNIX_SECONDS",
                required = true,
                converter = OptionTypes.UnixTime.class,
                description =
                        "For one round on a chain whose links you cut: when the sale starts. Cut --cut-after-s later, and heal 5 s after the end.")
        long startNs;
    }

    @Mixin
    private SeedOption seedOption;

    @Mixin
    private SizedChainSelection selection;

    @Override
    Figures runScenario() throws IOException {
        try (Chain chain = selection.openChain(seedOption.seed)) {
            FlashSaleScenario scenario = new FlashSaleScenario(
                    seedOption.seed, unitCount, duration, timeBeforeCut, rounds, createSchedule(chain));
            if (reclaimPolicy != null) {
                new HubApi(chain, 1)
                        .execute(Call.ofJson("PUT", "/v1/settings", Map.of("reclaim_policy", reclaimPolicy)));
            }
            return scenario.run(chain, !skipsAudit, this::printProgress);
        }
    }

    private FlashSaleScenario.@Nullable Schedule createSchedule(Chain chain) {
        if (schedule == null) {
            return null;
        }
        if (rounds.size() != 1 || !(chain instanceof ProcessChain processes)) {
            throw new CommandException("--start-at needs a chain of real processes, and --rounds with one round");
        }
        return new FlashSaleScenario.Schedule(schedule.startNs, schedule.listStores(processes));
    }
}
