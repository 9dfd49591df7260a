package com.valmere.escrow.simulation.oracle;

import com.valmere.escrow.simulation.oracle.Step.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A change of a scenario that must not change how it ends. */
enum Variant {
    /** The same goods and customers, without the typing errors. */
    WITHOUT_MISTAKES(Outcome.UNDO_RESTORES_STATE),
    /** Store 1's clock is a day ahead, and store 2's a day behind. */
    WRONG_CLOCKS(Outcome.ENVIRONMENT_IS_IRRELEVANT),
    /** An idle store counts the item 40 times before the first undo. */
    MANY_COUNTS(Outcome.ENVIRONMENT_IS_IRRELEVANT),
    /** The chain has 300 stores. */
    IDLE_STORES(Outcome.ENVIRONMENT_IS_IRRELEVANT);

    final Outcome outcome;

    Variant(Outcome outcome) {
        this.outcome = outcome;
    }

    /** Returns {@code scenario} itself if the variant does not apply to it. */
    Scenario transformScenario(Scenario scenario) {
        List<Step> steps = new ArrayList<>(scenario.steps());
        return switch (this) {
            case WITHOUT_MISTAKES ->
                areAllMistakesUndone(steps)
                        ? new Scenario(
                                scenario.storeCount(),
                                steps.stream().flatMap(Variant::removeMistake).toList())
                        : scenario;
            case WRONG_CLOCKS -> {
                int index = steps.getFirst().kind() == Kind.IMPORT ? 1 : 0;
                steps.addAll(index, List.of(new Step(Kind.CLOCK, 1, 24), new Step(Kind.CLOCK, 2, -24)));
                yield new Scenario(scenario.storeCount(), steps);
            }
            case MANY_COUNTS -> {
                int index = steps.stream().map(Step::kind).toList().indexOf(Kind.UNDO);
                if (index < 0) {
                    yield scenario;
                }
                steps.addAll(index, Collections.nCopies(40, new Step(Kind.COUNT, scenario.storeCount() + 1, 0)));
                yield Scenario.ofSteps(steps);
            }
            case IDLE_STORES -> new Scenario(300, steps);
        };
    }

    /** Returns how {@code variant} contradicts {@code original}. Other slices may let the two accept other sales. */
    Optional<String> compareResults(Result original, Result variant) {
        if (!original.saleAnswers().equals(variant.saleAnswers())) {
            return Optional.empty();
        }
        boolean isCompensationEqual = original.compensatedUnits() == variant.compensatedUnits();
        boolean isBalanceEqual = original.balance() == variant.balance();
        // A compensation stays although a mistake has caused it, and so may the reserve for its customer.
        if (this == WITHOUT_MISTAKES ? isBalanceEqual || !isCompensationEqual : isBalanceEqual && isCompensationEqual) {
            return Optional.empty();
        }
        return Optional.of("the balance is %d with %d compensated units, but %d with %d in the variant %s"
                .formatted(
                        original.balance(),
                        original.compensatedUnits(),
                        variant.balance(),
                        variant.compensatedUnits(),
                        this));
    }

    private static boolean areAllMistakesUndone(List<Step> steps) {
        List<Integer> storesWithMistakes = new ArrayList<>();
        for (Step step : steps) {
            if (step.kind() == Kind.UNDO) {
                storesWithMistakes.remove(Integer.valueOf(step.store()));
            } else if (!removeMistake(step).toList().equals(List.of(step))) {
                storesWithMistakes.add(step.store());
            }
        }
        return storesWithMistakes.isEmpty();
    }

    private static Stream<Step> removeMistake(Step step) {
        if (step.kind() == Kind.COUNT) {
            return Stream.of(new Step(Kind.COUNT, step.store(), 0));
        }
        boolean isAbsent = step.kind() == Kind.UNDO || (step.quantity() == 0 && step.typedQuantity() != 0);
        return isAbsent ? Stream.empty() : Stream.of(new Step(step.kind(), step.store(), step.quantity()));
    }
}
