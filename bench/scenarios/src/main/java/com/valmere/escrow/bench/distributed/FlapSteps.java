package com.valmere.escrow.bench.distributed;

import com.valmere.escrow.bench.check.Errors;
import com.valmere.escrow.bench.check.TotalsChecksum;
import com.valmere.escrow.bench.load.Measurements;
import com.valmere.escrow.bench.scenario.CheckedRun;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.FlapScenario;
import com.valmere.escrow.bench.scenario.FlapState;
import com.valmere.escrow.bench.scenario.StoreGroups;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** What {@link FlapScenario} adds to a {@link DistributedRun}. An external tool cuts and heals the links. */
public record FlapSteps(DistributedRun run, List<Integer> flappingStores) {
    private static final String INITIAL_FILE = "flap-initial";
    private static final String FINAL_FILE = "flap-final";

    public void saveInitialSlices() throws IOException {
        saveFlapState(INITIAL_FILE);
    }

    public Errors saveFinalState() throws IOException {
        Errors errors = run.saveFinalState();
        saveFlapState(FINAL_FILE);
        return errors;
    }

    public static Figures createReport(ResultFiles files) throws IOException {
        RunResults results = new RunResults(files);
        Figures figures = results.createFigures("flap");
        FlapState initial = files.readFile(INITIAL_FILE, FlapState.class);
        IntPredicate isFlapping = initial.flappingStores()::contains;
        Measurements flapping = results.sumMeasurements(isFlapping);
        Measurements control = results.sumMeasurements(isFlapping.negate());
        results.writeTables(
                Map.of("flapping", flapping, "control", control),
                results.getWindow().measuredFromNs());
        files.readFile(FINAL_FILE, FlapState.class)
                .putFigures(
                        figures,
                        initial,
                        flapping,
                        control,
                        results.countFalseRefusals(isFlapping),
                        results.countFalseRefusals(isFlapping.negate()));
        results.checkResults(figures, 0, TotalsChecksum.ZERO);
        return figures;
    }

    private void saveFlapState(String name) throws IOException {
        StoreGroups groups = StoreGroups.partitionStores(CheckedRun.listStores(run.chain()), flappingStores);
        run.files().writeFile(name, FlapState.read(run.chain(), run.traffic(), groups));
    }
}
