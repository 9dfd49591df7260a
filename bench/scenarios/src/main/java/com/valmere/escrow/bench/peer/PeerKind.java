package com.valmere.escrow.bench.peer;

import com.valmere.escrow.traffic.Traffic;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The databases that can take a store's place in {@code bench store}. */
public enum PeerKind {
    POSTGRES("initdb"),
    VALKEY("valkey-server");

    private final String program;

    PeerKind(String program) {
        this.program = program;
    }

    public void requireInstalled(@Nullable Path programDirectory) {
        PeerProcesses.findProgram(program, programDirectory);
    }

    /** Starts three nodes on loopback with the products and accounts of {@code traffic}. */
    public Peer startPeer(Path workDirectory, @Nullable Path programDirectory, Traffic traffic) throws IOException {
        PeerProcesses processes = new PeerProcesses(workDirectory, programDirectory);
        try {
            Database database = switch (this) {
                case POSTGRES -> PostgresDatabase.start(processes, traffic);
                case VALKEY -> ValkeyDatabase.start(processes, traffic);
            };
            return new Peer(this, processes, database, traffic);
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
