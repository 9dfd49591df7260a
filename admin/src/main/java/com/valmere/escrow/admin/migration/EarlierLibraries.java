package com.valmere.escrow.admin.migration;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.node.config.NodeConfig;
import com.valmere.escrow.replication.StateMachine;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Finds and loads the jars of each {@link EarlierRelease} at their first use. Thread-safe. */
public final class EarlierLibraries implements Closeable {
    private static final String HOME_DIRECTORY_PROPERTY = "escrow.home.directory";

    private final Map<EarlierRelease, EarlierLibrary> libraries = new EnumMap<>(EarlierRelease.class);
    private final @Nullable Path directory;

    /** @param directory holds the jars; if null, {@code bin/find-old-lib} provides them */
    public EarlierLibraries(@Nullable Path directory) {
        this.directory = directory;
    }

    /** Throws if {@link #openLedger} would not find the jars. */
    public void requireLibrary(EarlierRelease release) throws IOException {
        loadLibrary(release);
    }

    /** Returns the ledger of {@code release} on the state files in the node's data directory. */
    public StateMachine<?> openLedger(EarlierRelease release, NodeConfig config) throws IOException {
        return new EarlierLedger(loadLibrary(release), config, Path.of(config.dataDirectory()));
    }

    synchronized EarlierLibrary loadLibrary(EarlierRelease release) throws IOException {
        EarlierLibrary library = libraries.get(release);
        if (library == null) {
            library = new EarlierLibrary(release, directory == null ? findOldLibrary(release.number) : directory);
            libraries.put(release, library);
        }
        return library;
    }

    /** Returns the directory of the jars of {@code release}, such as 0.4.0. The first call in a checkout builds them. */
    private static Path findOldLibrary(String release) throws IOException {
        String home = System.getProperty(HOME_DIRECTORY_PROPERTY);
        if (home != null) {
            Process script = new ProcessBuilder(
                            Path.of(home, "bin", "find-old-lib").toString(), release)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            String output = new String(script.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
            if (!output.isEmpty()) {
                return Path.of(output);
            }
        }
        throw new CommandException(
                "the hubs' log has commands of an earlier release, and their replay needs the jars of " + release
                        + ". Unpack that release, and give its lib directory as --old-lib. No data was changed.");
    }

    @Override
    public synchronized void close() throws IOException {
        IOUtils.close(libraries.values().toArray(Closeable[]::new));
    }
}
