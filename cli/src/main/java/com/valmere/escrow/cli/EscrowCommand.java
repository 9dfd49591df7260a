package com.valmere.escrow.cli;

import com.valmere.escrow.node.NativeLibraries;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.UsageMessageSpec;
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
        footer = {"  escrow demo", "  escrow cluster up --dir /tmp/chain", "  escrow import --help"})
public final class EscrowCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            ImportCommand.class,
            AuditCommand.class,
            PruneCommand.class,
            ExportCommand.class,
            StoreCommand.class,
            ShardCommand.class,
            BackupCommand.class,
            SupplierCommand.class,
            InitCommand.class,
            HostCommand.class,
            NodeCommand.class,
            CredentialsCommand.class,
            MetricsTargetsCommand.class);

    public static void main(String[] arguments) {
        NativeLibraries.selectInstalledZstd();
        // Reading the annotations of every subcommand would take longer than a short command itself.
        List<Class<?>> namedSubcommands = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        System.exit(createCommandLine(namedSubcommands.isEmpty() ? listAllSubcommands() : namedSubcommands)
                .execute(arguments));
    }

    /** Returns a parser with every subcommand. Tests run it in their own process. */
    public static CommandLine createCommandLine() {
        return createCommandLine(listAllSubcommands());
    }

    private static List<Class<?>> listAllSubcommands() {
        List<Class<?>> subcommands = new ArrayList<>(SUBCOMMANDS);
        subcommands.add(ServiceLoader.load(BenchProvider.class).stream()
                .<Class<?>>map(ServiceLoader.Provider::type)
                .findFirst()
                .orElse(MissingBenchCommand.class));
        subcommands.add(CommandLine.HelpCommand.class);
        return subcommands;
    }

    private static CommandLine createCommandLine(List<Class<?>> subcommands) {
        CommandLine root = new CommandLine(new EscrowCommand());
        subcommands.forEach(root::addSubcommand);
        root.getHelpSectionMap().put(UsageMessageSpec.SECTION_KEY_FOOTER, EscrowCommand::renderExamples);
        return root.setHelpSectionMap(root.getHelpSectionMap())
                .registerConverter(NodeId.class, Converters::parseNodeId)
                .registerConverter(Converters.StoreList.class, Converters::parseStoreList)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler(ErrorReporter::reportUsageError)
                .setExecutionExceptionHandler((failure, command, _) -> ErrorReporter.reportFailure(failure, command));
    }

    /** The default renderer wraps a long line, which would break a command that is copied. */
    private static String renderExamples(CommandLine.Help help) {
        return String.join("\n", help.commandSpec().usageMessage().footer()) + "\n";
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"escrow " + EscrowCommand.class.getPackage().getImplementationVersion()};
        }
    }
}
