package com.valmere.escrow.bench.storm;

import com.valmere.escrow.bench.backlog.Backlog;
import com.valmere.escrow.bench.check.TotalsChecksum;
import com.valmere.escrow.bench.distributed.ResultFiles;
import com.valmere.escrow.bench.distributed.RunResults;
import com.valmere.escrow.bench.load.Measurements;
import com.valmere.escrow.bench.load.Measurements.Latency;
import com.valmere.escrow.bench.load.TimeSeries;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.PeakScenario;
import com.valmere.escrow.bench.storm.Recovery.Milestone;
import com.valmere.escrow.bench.storm.StormSteps.CheckResult;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns the collected files of {@link StormSteps} into figures and tables. Used once. */
public final class StormReport {
    private static final Duration BASELINE_DURATION = Duration.ofSeconds(10);
    private static final Duration SLIDING_INTERVAL_DURATION = Duration.ofSeconds(5);

    private final ResultFiles files;
    private final RunResults results;
    private final Recovery recovery;
    private final long healTimeNs;
    private final Figures figures;

    /** @param healTimeNs when the stores were healed, or null if that was at the planned time */
    public StormReport(ResultFiles files, @Nullable Long healTimeNs) throws IOException {
        this.files = files;
        this.results = new RunResults(files);
        this.recovery = files.readFile(StormSteps.RECOVERY_FILE, Recovery.class);
        this.healTimeNs =
                Objects.requireNonNullElse(healTimeNs, results.getWindow().measuredFromNs());
        this.figures = results.createFigures("storm");
    }

    public Figures createFigures() throws IOException {
        List<Backlog> backlogs = readBacklogs();
        long operationCount = backlogs.stream()
                .mapToLong(backlog -> backlog.history().operationCount())
                .sum();
        figures.putCount("cut_stores", backlogs.size());
        figures.putCount("backlog", operationCount);
        figures.putCount(
                "backlog_lines", backlogs.stream().mapToLong(Backlog::lineCount).sum());
        figures.putCount(
                "backlog_refusals",
                backlogs.stream().mapToLong(Backlog::refusalCount).sum());
        putMilestones();

        IntPredicate isCut = recovery.storePositions()::containsKey;
        figures.putCount("other_lost_leases", results.countLostLeases(isCut.negate()));
        Map<String, Measurements> groups = new HashMap<>();
        groups.put("connected", putLatencies("connected", isCut.negate()));
        groups.put("recovering", putLatencies("recovering", isCut));
        results.writeTables(groups, healTimeNs);
        writeHubTable();
        writeStoreTable();

        results.checkResults(
                figures,
                operationCount,
                backlogs.stream().map(Backlog::totals).reduce(TotalsChecksum.ZERO, TotalsChecksum::plus));
        putCheck("sampled_backlogs", StormSteps.SAMPLE_FILE_PREFIX, backlogs.size());
        putCheck("compensations", StormSteps.COMPENSATIONS_FILE, (long) PlantedOverruns.ITEM_COUNT * backlogs.size());
        return figures;
    }

    /** Returns one backlog for each store, after checking that its replicas agree and that no hub had any of it. */
    private List<Backlog> readBacklogs() throws IOException {
        Map<Integer, List<Backlog>> replicasByStore =
                files.readFiles(StormSteps.BACKLOG_FILE_PREFIX, Backlog.class).stream()
                        .collect(Collectors.groupingBy(Backlog::store));
        List<Backlog> backlogs = new ArrayList<>();
        recovery.storePositions().forEach((store, position) -> {
            List<Backlog> replicas = replicasByStore.getOrDefault(store, List.of());
            if (replicas.size() != NodeId.REPLICA_COUNT || Set.copyOf(replicas).size() != 1) {
                figures.getErrors().add("store " + store + " needs three equal backlogs, but has " + replicas);
            }
            replicas.stream().limit(1).forEach(backlogs::add);
        });
        for (Backlog backlog : backlogs) {
            long hubPosition = recovery.hubPositions().getOrDefault(backlog.store(), 0L);
            long storePosition = recovery.storePositions().getOrDefault(backlog.store(), 0L);
            if (hubPosition >= backlog.history().firstPosition()
                    || storePosition < backlog.history().lastPosition()) {
                figures.getErrors()
                        .add(
                                "when the watch began, store %d was at position %d and its hub at %d, but its backlog is %s"
                                        .formatted(backlog.store(), storePosition, hubPosition, backlog.history()));
            }
        }
        return backlogs;
    }

    private void putMilestones() {
        for (Milestone milestone :
                List.of(Milestone.BALANCES, Milestone.READABLE, Milestone.HISTORY, Milestone.CONNECTED)) {
            figures.putCount(milestone.getKey(), getLatestMs(milestone));
        }
        for (Recovery.Hub hub : recovery.hubs()) {
            for (Milestone milestone : Milestone.values()) {
                Long timeNs = hub.timesNs().get(milestone);
                if (timeNs == null || timeNs < healTimeNs) {
                    figures.getErrors()
                            .add("hub " + hub.hub() + " reached " + milestone
                                    + (timeNs == null ? " not before the timeout" : " before the heal"));
                } else if (milestone != Milestone.CONNECTED) {
                    figures.putCount("hub" + hub.hub() + "_" + milestone.getKey(), toElapsedMs(timeNs));
                }
            }
        }
        figures.putCount(
                "max_other_disconnected",
                recovery.hubs().stream()
                        .flatMap(hub -> hub.samples().stream())
                        .mapToLong(Recovery.Sample::otherDisconnectedCount)
                        .max()
                        .orElse(0));
    }

    /** Returns the time from the heal until the last hub reached {@code milestone}, or -1 if one did not. */
    private long getLatestMs(Milestone milestone) {
        long timeNs = getLatestTimeNs(milestone);
        return timeNs == Long.MAX_VALUE ? -1 : toElapsedMs(timeNs);
    }

    private long getLatestTimeNs(Milestone milestone) {
        return recovery.hubs().stream()
                .mapToLong(hub -> hub.timesNs().getOrDefault(milestone, Long.MAX_VALUE))
                .max()
                .orElseThrow();
    }

    private Measurements putLatencies(String group, IntPredicate storeFilter) {
        Measurements measurements = results.sumMeasurements(storeFilter);
        TimeSeries series = measurements.series();
        long mergeEndNs = Math.max(getLatestTimeNs(Milestone.BALANCES), getLatestTimeNs(Milestone.HISTORY));
        figures.putDecimal(group + "_p50_ms", measurements.getPercentileMs(Latency.SALE, 50));
        figures.putDecimal(group + "_p99_ms", measurements.getPercentileMs(Latency.SALE, 99));
        TimeSeries.Interval baseline =
                series.sumInterval(healTimeNs - BASELINE_DURATION.toNanos(), healTimeNs - TimeUnit.SECONDS.toNanos(1));
        TimeSeries.Interval merge = series.sumInterval(healTimeNs, mergeEndNs);
        figures.putDecimal(group + "_before_p99_ms", baseline.getPercentileMs(99));
        figures.putDecimal(group + "_merge_p99_ms", merge.getPercentileMs(99));
        figures.putDecimal(
                group + "_worst_5s_p99_ms",
                series.listSlidingIntervals(results.getWindow(), SLIDING_INTERVAL_DURATION).stream()
                        .mapToDouble(interval -> interval.getPercentileMs(99))
                        .max()
                        .orElseThrow());
        figures.putDecimal(group + "_before_borrow_p50_ms", baseline.getBorrowPercentileMs(50));
        figures.putDecimal(group + "_merge_borrow_p50_ms", merge.getBorrowPercentileMs(50));
        figures.putPercentage(group + "_merge_borrow_pct", merge.getBorrowCount(), merge.countSales());
        PeakScenario.putFalseRefusals(figures, group + "_", measurements, results.countFalseRefusals(storeFilter));
        return measurements;
    }

    private void putCheck(String key, String filePrefix, long expectedCount) throws IOException {
        List<CheckResult> checks = files.readFiles(filePrefix, CheckResult.class);
        checks.forEach(check -> figures.getErrors().addAll(check.errors()));
        long count = checks.stream().mapToLong(CheckResult::checkedCount).sum();
        figures.putCount(key, count);
        if (count != expectedCount) {
            figures.getErrors().add(key + " is " + count + ", expected " + expectedCount);
        }
    }

    private void writeHubTable() throws IOException {
        List<String> rows = new ArrayList<>(List.of("hub,ms,merged,archived,connected,other_disconnected"));
        for (Recovery.Hub hub : recovery.hubs()) {
            for (Recovery.Sample sample : hub.samples()) {
                rows.add("%d,%d,%d,%d,%d,%d"
                        .formatted(
                                hub.hub(),
                                toElapsedMs(sample.timeNs()),
                                sample.mergedCount(),
                                sample.archivedCount(),
                                sample.connectedCount(),
                                sample.otherDisconnectedCount()));
            }
        }
        files.writeTable("hubs", rows);
    }

    private void writeStoreTable() throws IOException {
        List<String> rows = new ArrayList<>(List.of("hub,store,phase,ms"));
        for (Recovery.Hub hub : recovery.hubs()) {
            new TreeMap<>(hub.timesNsByStore())
                    .forEach((store, timesNs) -> timesNs.forEach((phase, timeNs) -> rows.add("%d,%d,%s,%d"
                            .formatted(hub.hub(), store, phase.name().toLowerCase(Locale.ROOT), toElapsedMs(timeNs)))));
        }
        files.writeTable("stores", rows);
    }

    private long toElapsedMs(long timeNs) {
        return TimeUnit.NANOSECONDS.toMillis(timeNs - healTimeNs);
    }
}
