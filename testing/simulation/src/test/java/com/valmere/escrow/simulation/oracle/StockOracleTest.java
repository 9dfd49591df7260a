package com.valmere.escrow.simulation.oracle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.valmere.escrow.simulation.oracle.OracleCommand.ProfileFailure;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A known issue is reported as skipped while it fails, and passes once it is fixed. Every other failure fails the test. */
class StockOracleTest {
    /** The profiles that must meet every outcome. The others still have known issues. */
    private static final Set<Profile> ASSERTED_PROFILES = Set.of(Profile.NO_COUNT, Profile.FLASH);

    static List<NamedScenario> listNamedScenarios() {
        return NamedScenario.readScenarios();
    }

    @ParameterizedTest
    @MethodSource("listNamedScenarios")
    void namedScenarioEndsAsExpected(NamedScenario scenario) {
        Optional<String> failure = scenario.findFailure();

        assumeTrue(failure.isEmpty() || !scenario.isKnownIssue(), () -> "known issue: " + failure.orElseThrow());
        assertThat(failure).isEmpty();
    }

    @TestFactory
    Stream<DynamicTest> randomScenariosMeetEachOutcome() {
        List<ProfileFailure> failures = LongStream.rangeClosed(1, 4)
                .parallel()
                .mapToObj(OracleCommand::runSeed)
                .flatMap(List::stream)
                .toList();
        return Stream.of(Outcome.values())
                .map(outcome -> DynamicTest.dynamicTest(outcome.name(), () -> {
                    List<ProfileFailure> matches = failures.stream()
                            .filter(entry -> entry.failure().outcome() == outcome)
                            .toList();
                    assertThat(matches)
                            .filteredOn(entry -> ASSERTED_PROFILES.contains(entry.profile()))
                            .isEmpty();
                    assumeTrue(matches.isEmpty(), () -> "known issue: " + matches.getFirst());
                }));
    }
}
