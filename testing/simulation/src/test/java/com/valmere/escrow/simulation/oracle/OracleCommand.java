package com.valmere.escrow.simulation.oracle;

import com.valmere.escrow.simulation.oracle.Oracle.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The program behind {@code bin/stock-oracle}. It exits with 1 if any outcome fails. */
final class OracleCommand {
    /** A chain of 300 stores costs as much as 30 of three stores, so only these seeds have that variant. */
    private static final int IDLE_STORES_SEED_INTERVAL = 20;

    record ProfileFailure(Profile profile, Failure failure) {}

    private OracleCommand() {}

    public static void main(String[] arguments) {
        boolean hasFailed = arguments[0].matches("[0-9]+")
                ? sweepSeeds(
                        Long.parseLong(arguments[1]),
                        Long.parseLong(arguments[0]),
                        Integer.parseInt(arguments[2]),
                        arguments[3])
                : replayScenario(Scenario.parseScenario(arguments[0]));
        System.exit(hasFailed ? 1 : 0);
    }

    static List<ProfileFailure> runSeed(long seed) {
        Map<Scenario, Profile> profiles = new HashMap<>();
        List<Scenario> scenarios = new ArrayList<>();
        for (Profile profile : Profile.values()) {
            for (Scenario scenario : ScenarioGenerator.generateScenarios(seed, profile)) {
                profiles.put(scenario, profile);
                scenarios.add(scenario);
            }
        }
        List<Variant> variants = Stream.of(Variant.values())
                .filter(variant -> variant != Variant.IDLE_STORES || seed % IDLE_STORES_SEED_INTERVAL == 0)
                .toList();
        return Oracle.findFailures(scenarios, variants).stream()
                .map(failure -> new ProfileFailure(profiles.get(failure.scenario()), failure))
                .toList();
    }

    private static boolean replayScenario(Scenario scenario) {
        List<Failure> failures = Oracle.findFailures(List.of(scenario), List.of(Variant.values()));
        System.out.print(BatchRun.runScenarios(List.of(scenario)).get(scenario).formatTrace());
        failures.stream().filter(failure -> failure.variant() != null).forEach(System.out::println);
        return !failures.isEmpty();
    }

    private static boolean sweepSeeds(long firstSeed, long seedCount, int exampleCount, String profilePattern) {
        List<ProfileFailure> failures = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(OracleCommand::runSeed)
                .flatMap(List::stream)
                .toList();
        for (Outcome outcome : Outcome.values()) {
            failures.stream()
                    .filter(entry -> entry.profile.name().matches(profilePattern))
                    .map(ProfileFailure::failure)
                    .filter(failure -> failure.outcome() == outcome)
                    .sorted(Comparator.comparing((Failure failure) -> failure.variant() == Variant.IDLE_STORES)
                            .thenComparingInt(
                                    failure -> failure.scenario().steps().size()))
                    .limit(exampleCount)
                    .toList()
                    .parallelStream()
                    .map(Oracle::shrinkFailure)
                    .forEachOrdered(System.out::println);
        }
        List<String> failedNames = NamedScenario.readScenarios().parallelStream()
                .filter(scenario -> scenario.findFailure().isPresent())
                .map(NamedScenario::name)
                .toList();
        System.out.println("Failed named scenarios: " + failedNames);
        System.out.printf(
                "Failed histories by outcome, of %d for each profile:%n%-16s",
                seedCount * ScenarioGenerator.SCENARIOS_PER_PROFILE, "");
        Stream.of(Outcome.values()).forEach(outcome -> System.out.printf("%6d", outcome.getNumber()));
        System.out.println("  high  unlisted");
        for (Profile profile : Profile.values()) {
            printCounts(
                    profile.name(),
                    failures.stream().filter(entry -> entry.profile == profile).toList());
        }
        printCounts("all", failures);
        return !failures.isEmpty() || !failedNames.isEmpty();
    }

    private static void printCounts(String label, List<ProfileFailure> failures) {
        System.out.printf("%-16s", label);
        for (Outcome outcome : Outcome.values()) {
            System.out.printf(
                    "%6d",
                    failures.stream()
                            .filter(entry -> entry.failure.outcome() == outcome)
                            .count());
        }
        System.out.printf(
                "%6d%10d%n",
                countScenarios(failures, Result::wasTooHigh), countScenarios(failures, Result::isUnlisted));
    }

    private static long countScenarios(List<ProfileFailure> failures, Predicate<Result> filter) {
        return failures.stream()
                .map(ProfileFailure::failure)
                .filter(failure -> filter.test(failure.result()))
                .map(Failure::scenario)
                .distinct()
                .count();
    }
}
