package com.valmere.escrow.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --old-lib} option. */
final class OldLibraryOption {
    @Option(
            names = "--old-lib",
            paramLabel = "DIR",
            description =
                    "The lib directory of release 0.3.0, which migrates hubs of 0.1.0 to 0.3.0. Default: lib-0.3.0"
                            + " beside this release's lib; a checkout builds it from the Git history.")
    @Nullable
    Path path;
}
