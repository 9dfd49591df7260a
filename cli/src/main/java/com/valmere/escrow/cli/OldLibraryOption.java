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
                    "The lib directory of the release that wrote the hubs' log: 0.4.0, or 0.3.0 for 0.1.0 to 0.3.0. Default: lib-0.4.0"
                            + " or lib-0.3.0 beside this release's lib; a checkout builds it from the Git history.")
    @Nullable
    Path path;
}
