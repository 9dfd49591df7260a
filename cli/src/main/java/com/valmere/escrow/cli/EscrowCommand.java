package com.valmere.escrow.cli;

import com.valmere.escrow.cli.bench.BenchCommand;
import com.valmere.escrow.runtime.NodeId;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The root of the command line. Exit codes: 0 for success, 1 for a failure, 2 for a usage error. */
@Command(
        name = "escrow",
        description = "Stock and loyalty for a retail chain whose stores keep selling through network partitions.",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        versionProvider = EscrowCommand.VersionProvider.class,
        usageHelpAutoWidth = true,
        sortOptions = false,
        sortSynopsis = false,
        footerHeading = "%nExamples:%n",
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            ImportCommand.class,
            AuditCommand.class,
            ExportCommand.class,
            StoreCommand.class,
            SupplierCommand.class,
            InitCommand.class,
            HostCommand.class,
            NodeCommand.class,
            CredentialsCommand.class,
            MetricsTargetsCommand.class,
            BenchCommand.class,
            CommandLine.HelpCommand.class,
        },
        footer = {"  escrow demo", "  escrow cluster up --dir /tmp/chain", "  escrow import --help"})
public final class EscrowCommand {
    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    /** Returns a parser with every subcommand. Tests run it in their own process. */
    public static CommandLine createCommandLine() {
        return new CommandLine(new EscrowCommand())
                .registerConverter(NodeId.class, Converters::parseNodeId)
                .registerConverter(Converters.StoreList.class, Converters::parseStoreList)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler(ErrorReporter::reportUsageError)
                .setExecutionExceptionHandler((failure, command, _) -> ErrorReporter.reportFailure(failure, command));
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"escrow " + EscrowCommand.class.getPackage().getImplementationVersion()};
        }
    }
}
