package com.valmere.escrow.bench.commands;

import com.valmere.escrow.bench.chain.LinkCommands;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.cli.Converters;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options that choose between a running chain and a temporary one. */
final class ChainSelection {
    /** One thread offers about 15,000 sales a second; half of its time is the kernel's. */
    static final int DEFAULT_THREAD_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            description = "Use this running chain, which nothing else may write to. Its data is changed for good.")
    @Nullable
    Path directory;

    @Option(
            names = "--shards",
            paramLabel = "K",
            defaultValue = "2",
            converter = Converters.ShardCount.class,
            description = "The shards of the temporary chain. Default: ${DEFAULT-VALUE}.")
    int shardCount;

    @Option(
            names = "--work-dir",
            paramLabel = "DIR",
            defaultValue = "${sys:java.io.tmpdir}",
            description = "Where temporary data goes; it should be on a real disk. Default: ${DEFAULT-VALUE}.")
    Path workDirectory;

    @Option(
            names = "--threads",
            paramLabel = "N",
            converter = OptionTypes.PositiveCount.class,
            description = "The threads that send load. Default: half the cores, at most 8.")
    private int threadCount = DEFAULT_THREAD_COUNT;

    @ArgGroup(exclusive = false)
    private @Nullable LinkCommandOptions linkCommands;

    private static final class LinkCommandOptions {
        @Option(
                names = "--cut-command",
                paramLabel = "COMMAND",
                required = true,
                description =
                        "For a chain on other machines: a shell command that cuts off the stores that the variable STORES lists.")
        String cut;

        @Option(
                names = "--heal-command",
                paramLabel = "COMMAND",
                required = true,
                description = "The command that heals them. A storm counts from its exit.")
        String heal;
    }

    /** Returns the running chain, or a temporary one of which only the hubs run. */
    ProcessChain openHubs() throws IOException {
        return directory != null
                ? new ProcessChain(directory, threadCount)
                : ProcessChain.startTemporaryHubs(workDirectory, shardCount, threadCount);
    }

    /** A running chain keeps its own number of stores. */
    ProcessChain openChain(int storeCount) throws IOException {
        ProcessChain chain = directory != null
                ? new ProcessChain(directory, threadCount)
                : ProcessChain.startTemporary(workDirectory, storeCount, shardCount, threadCount);
        if (linkCommands != null) {
            chain.setLinkCommands(new LinkCommands(linkCommands.cut, linkCommands.heal));
        }
        return chain;
    }
}
