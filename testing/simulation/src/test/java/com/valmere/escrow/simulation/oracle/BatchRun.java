package com.valmere.escrow.simulation.oracle;

import static java.util.stream.Collectors.groupingBy;

import com.valmere.escrow.simulation.oracle.Step.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;

/** Runs scenarios that have the same cuts and clocks on one chain, each with its own item, one step at a time. */
final class BatchRun {
    private static final long MERGE_TIME_MS = 2_000;
    private static final long RECLAIM_TIME_MS = 18_000;
    private static final long COMPENSATION_TIMEOUT_MS = 60_000;

    private record ChainPlan(int storeCount, List<Step> chainWideSteps) {}

    private final OracleChain chain;
    private final List<Scenario> scenarios;
    private final Map<String, ItemRun> runsBySku = new LinkedHashMap<>();
    private final Map<ItemRun, Deque<Step>> remainingSteps = new LinkedHashMap<>();

    private BatchRun(List<Scenario> scenarios) {
        this.scenarios = scenarios;
        chain = new OracleChain(scenarios.getFirst().storeCount());
        for (Scenario scenario : scenarios) {
            ItemRun run = new ItemRun(chain, scenario.storeCount(), "item" + runsBySku.size());
            runsBySku.put(run.sku, run);
            remainingSteps.put(run, new ArrayDeque<>(scenario.steps()));
        }
    }

    /** Runs {@code scenarios} on as few chains as possible, in parallel. */
    static Map<Scenario, Result> runScenarios(List<Scenario> scenarios) {
        Map<Scenario, Result> results = new ConcurrentHashMap<>();
        List.copyOf(scenarios.stream()
                        .distinct()
                        .collect(groupingBy(
                                scenario -> new ChainPlan(scenario.storeCount(), scenario.listChainWideSteps())))
                        .values())
                .parallelStream()
                .forEach(batch -> results.putAll(new BatchRun(batch).runBatch()));
        return results;
    }

    private Map<Scenario, Result> runBatch() {
        List<CompletableFuture<Void>> creations = new ArrayList<>();
        remainingSteps.forEach((run, steps) -> creations.add(run.createItem(steps.getFirst())));
        chain.awaitAll(creations);
        chain.runFor(MERGE_TIME_MS);
        for (Step step : scenarios.getFirst().listChainWideSteps()) {
            runItemSteps();
            runChainWideStep(step);
        }
        runItemSteps();

        if (runsBySku.values().iterator().next().judge.knowledge.isChainConnected()) {
            chain.requireCleanAudit();
        }
        Set<String> listedSkus = chain.listReportedSkus();
        Map<Scenario, Result> results = new LinkedHashMap<>();
        for (ItemRun run : runsBySku.values()) {
            ItemJudge judge = run.judge;
            results.put(
                    scenarios.get(results.size()),
                    new Result(
                            judge.getFailures(),
                            judge.getTrace(),
                            run.listSaleAnswers(),
                            judge.wasTooHigh(),
                            judge.getMaxDeficit(),
                            judge.isBalanceWrong() && !listedSkus.contains(run.sku),
                            judge.getBalance(),
                            judge.compensations.getCompensatedUnits()));
        }
        return results;
    }

    /** Runs each item's steps up to the next chain-wide one. */
    private void runItemSteps() {
        while (true) {
            List<ItemRun> runs = runsBySku.values().stream()
                    .filter(run -> !remainingSteps.get(run).isEmpty()
                            && !remainingSteps.get(run).getFirst().isChainWide())
                    .toList();
            if (runs.isEmpty()) {
                return;
            }
            long startTimeMs = chain.getTimeMs();
            executeNextSteps(runs);
            judgeItems(runs, startTimeMs);
        }
    }

    private void runChainWideStep(Step step) {
        long startTimeMs = chain.getTimeMs();
        List<ItemRun> runs = List.copyOf(runsBySku.values());
        executeNextSteps(runs);
        if (step.kind() == Kind.CLOCK) {
            chain.shiftWallClock(step.store(), step.quantity());
        } else if (step.kind() == Kind.CUT) {
            chain.setCut(step.store(), true);
            chain.runFor(RECLAIM_TIME_MS);
        } else {
            chain.setCut(step.store(), false);
            while (!chain.readMode(step.store(), runs.getFirst().sku).equals("connected")
                    && chain.getTimeMs() - startTimeMs < COMPENSATION_TIMEOUT_MS) {
                chain.runFor(MERGE_TIME_MS);
            }
        }
        judgeItems(runs, startTimeMs);
    }

    private void executeNextSteps(List<ItemRun> runs) {
        chain.awaitAll(runs.stream()
                .map(run -> run.executeStep(remainingSteps.get(run).removeFirst()))
                .toList());
    }

    private void judgeItems(List<ItemRun> runs, long startTimeMs) {
        runs.forEach(run -> run.judge.compensations.settleMistakes());
        do {
            chain.runFor(MERGE_TIME_MS);
            for (JsonNode compensation : chain.pollCompensations()) {
                runsBySku.get(compensation.required("sku").asString()).judge.checkCompensation(compensation);
            }
        } while (runs.stream().anyMatch(run -> run.judge.isCompensationPending())
                && chain.getTimeMs() - startTimeMs < COMPENSATION_TIMEOUT_MS);
        for (JsonNode item : chain.listItems()) {
            ItemRun run = runsBySku.get(item.required("sku").asString());
            if (runs.contains(run)) {
                run.judge.checkItem(item);
            }
        }
    }
}
