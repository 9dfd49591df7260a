package com.valmere.escrow.simulation.oracle;

import com.valmere.escrow.simulation.oracle.Profile.Feature;
import com.valmere.escrow.simulation.oracle.Step.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;

/** Draws the history of one item. The scenarios of one seed have the same cuts, so they share a chain. */
final class ScenarioGenerator {
    static final int SCENARIOS_PER_PROFILE = 5;

    private static final int STORE_COUNT = Scenario.MIN_STORE_COUNT;

    private final SplittableRandom random;
    private final Profile profile;
    private final List<Kind> weightedKinds = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();
    private final List<Integer> storesWithMistakes = new ArrayList<>();
    private final TreeSet<Integer> cutStores = new TreeSet<>();

    private ScenarioGenerator(SplittableRandom random, Profile profile) {
        this.random = random;
        this.profile = profile;
        boolean isFlashSale = profile.hasFeature(Feature.FLASH_SALE);
        addKinds(true, Kind.SALE, Kind.SALE, Kind.SALE, Kind.SALE, Kind.IN_HAND, Kind.IN_HAND, Kind.SHIP, Kind.VOID);
        addKinds(!profile.hasFeature(Feature.NO_COUNTS), Kind.COUNT, Kind.COUNT, Kind.COUNT, Kind.COUNT);
        addKinds(!isFlashSale, Kind.DELIVERY, Kind.DELIVERY);
        addKinds(!isFlashSale, Kind.SALE, Kind.SHIP, Kind.WRITE_OFF, Kind.SEND, Kind.RECEIVE);
        addKinds(profile.hasFeature(Feature.ORDERS), Kind.ORDER, Kind.ORDER, Kind.ORDER, Kind.PICKUP);
        addKinds(profile.hasFeature(Feature.CHAIN_WIDE_STOCK), Kind.ADJUST, Kind.DISTRIBUTE, Kind.DISTRIBUTE);
        addKinds(profile.hasFeature(Feature.FALSE_FLAGS), Kind.FALSE_IN_HAND, Kind.FALSE_IN_HAND, Kind.FALSE_IN_HAND);
        addKinds(profile.hasFeature(Feature.THEFTS), Kind.THEFT, Kind.UNBOOKED);
        addKinds(profile.hasFeature(Feature.TYPING_ERRORS), Kind.UNDO, Kind.UNDO);
    }

    /** Returns {@link #SCENARIOS_PER_PROFILE} scenarios of {@code profile}. */
    static List<Scenario> generateScenarios(long seed, Profile profile) {
        List<Step> linkSteps = generateLinkSteps(new SplittableRandom(seed));
        SplittableRandom random =
                new SplittableRandom(seed * 1_000 + profile.name().hashCode());
        List<Scenario> scenarios = new ArrayList<>();
        while (scenarios.size() < SCENARIOS_PER_PROFILE) {
            scenarios.add(new ScenarioGenerator(random.split(), profile).generateScenario(linkSteps));
        }
        return scenarios;
    }

    /** Returns up to three cuts, which may overlap. */
    private static List<Step> generateLinkSteps(SplittableRandom random) {
        List<Step> steps = new ArrayList<>();
        TreeSet<Integer> cutStores = new TreeSet<>();
        for (int remainingCount = random.nextInt(7); remainingCount > cutStores.size(); remainingCount--) {
            int store = random.nextInt(1, STORE_COUNT + 1);
            boolean isHealed = cutStores.remove(store) || !cutStores.add(store);
            steps.add(new Step(isHealed ? Kind.HEAL : Kind.CUT, store, 0));
        }
        cutStores.forEach(store -> steps.add(new Step(Kind.HEAL, store, 0)));
        return steps;
    }

    private void addKinds(boolean isEnabled, Kind... kinds) {
        if (isEnabled) {
            Collections.addAll(weightedKinds, kinds);
        }
    }

    private Scenario generateScenario(List<Step> linkSteps) {
        addOpeningStock();
        int maxPhaseLength = 2 + 36 / (linkSteps.size() + 1);
        for (Step linkStep : linkSteps) {
            if (!cutStores.isEmpty() && random.nextInt(3) == 0) {
                addSalesRush();
            }
            addRandomSteps(random.nextInt(maxPhaseLength));
            steps.add(linkStep);
            if (!cutStores.remove(linkStep.store())) {
                cutStores.add(linkStep.store());
            }
        }
        addRandomSteps(random.nextInt(maxPhaseLength));
        storesWithMistakes.forEach(store -> steps.add(new Step(Kind.UNDO, store, 0)));
        if (!profile.hasFeature(Feature.NO_COUNTS)) {
            for (int store = 1; store <= STORE_COUNT; store++) {
                steps.add(new Step(Kind.COUNT, store, 0));
            }
        }
        if (random.nextBoolean()) {
            steps.add(new Step(Kind.SELL_OUT, drawStore(), 1));
        }
        return Scenario.ofSteps(steps);
    }

    private void addOpeningStock() {
        if (profile.hasFeature(Feature.CHAIN_WIDE_STOCK)) {
            boolean isImported = !profile.hasFeature(Feature.FLASH_SALE) && random.nextBoolean();
            steps.add(new Step(isImported ? Kind.IMPORT : Kind.ADJUST, 0, random.nextLong(6, 31)));
        }
        Kind kind = profile.hasFeature(Feature.CHAIN_WIDE_STOCK) ? Kind.DISTRIBUTE : Kind.ROW;
        for (int store = 1; store <= STORE_COUNT; store++) {
            steps.add(new Step(kind, store, random.nextLong(11)));
        }
    }

    private void addRandomSteps(int stepCount) {
        for (int i = 0; i < stepCount; i++) {
            Kind kind = weightedKinds.get(random.nextInt(weightedKinds.size()));
            if (kind != Kind.UNDO) {
                steps.add(addTypingError(drawStep(kind)));
            } else if (!storesWithMistakes.isEmpty()) {
                steps.add(new Step(
                        kind, storesWithMistakes.remove(/* index */ random.nextInt(storesWithMistakes.size())), 0));
            }
        }
    }

    private Step drawStep(Kind kind) {
        long quantity = random.nextLong(1, random.nextInt(4) == 0 ? 16 : 7);
        return switch (kind) {
            case ADJUST -> new Step(kind, 0, quantity);
            case SHIP -> new Step(kind, random.nextInt(STORE_COUNT + 1), 0);
            case COUNT, VOID, PICKUP, RECEIVE -> new Step(kind, drawStore(), 0);
            case SALE -> drawSale(drawStore(), quantity);
            default -> new Step(kind, drawStore(), quantity);
        };
    }

    private Step drawSale(int store, long quantity) {
        boolean isLimited = profile.hasFeature(Feature.SHELF_SALES) && !cutStores.contains(store);
        return new Step(isLimited ? Kind.SHELF_SALE : Kind.SALE, store, quantity);
    }

    /** Empties the shelves during a cut, which random sales seldom do. */
    private void addSalesRush() {
        for (int store = 1; store <= STORE_COUNT; store++) {
            if (cutStores.contains(store)) {
                steps.add(new Step(random.nextInt(4) == 0 ? Kind.IN_HAND : Kind.SHELF_SALE, store, 30));
                steps.add(new Step(Kind.SALE, store, random.nextLong(1, 4)));
            } else {
                steps.add(new Step(Kind.SHELF_SALE, store, 30));
            }
        }
    }

    /** Prefers cut-off stores, because their sales cause the overruns. */
    private int drawStore() {
        return !cutStores.isEmpty() && random.nextInt(4) == 0
                ? List.copyOf(cutStores).get(random.nextInt(cutStores.size()))
                : random.nextInt(1, STORE_COUNT + 1);
    }

    private Step addTypingError(Step step) {
        Kind kind = step.kind();
        if (!profile.hasFeature(Feature.TYPING_ERRORS)
                || !List.of(Kind.COUNT, Kind.DELIVERY, Kind.WRITE_OFF, Kind.ADJUST)
                        .contains(kind)
                || random.nextInt(3) > 0) {
            return step;
        }
        storesWithMistakes.add(step.store());
        long error = List.of(3L, 10L, 30L, -2L, -4L).get(random.nextInt(5));
        if (kind == Kind.COUNT) {
            return new Step(kind, step.store(), error);
        }
        if (kind != Kind.ADJUST && profile.hasFeature(Feature.REBOOKINGS)) {
            long typedQuantity = step.quantity() + (step.quantity() + error > 0 && error < 10 ? error : 1);
            return new Step(kind, step.store(), step.quantity(), typedQuantity);
        }
        return new Step(kind, step.store(), 0, kind == Kind.WRITE_OFF ? step.quantity() : Math.abs(error));
    }
}
