package com.valmere.escrow.bench.baseline;

import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The databases that can take a store's place in {@code bench store}. */
public enum BaselineKind {
    POSTGRES("initdb"),
    VALKEY("valkey-server");

    private final String program;

    BaselineKind(String program) {
        this.program = program;
    }

    public void requireInstalled(@Nullable Path programDirectory) {
        BaselineProcesses.findProgram(program, programDirectory);
    }

    /** Starts three nodes on loopback with the products and accounts of {@code traffic}. */
    public Baseline startBaseline(Path workDirectory, @Nullable Path programDirectory, Traffic traffic)
            throws IOException {
        BaselineProcesses processes = new BaselineProcesses(workDirectory, programDirectory);
        try {
            Database database = switch (this) {
                case POSTGRES -> PostgresDatabase.start(processes, traffic);
                case VALKEY -> ValkeyDatabase.start(processes, traffic);
            };
            return new Baseline(this, processes, database, traffic);
        } catch (IOException | RuntimeException e) {
            processes.close();
            throw e;
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
