package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.deployment.BackupSetting;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.HostLayout;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        customSynopsis = "escrow init --dir=DIR --hosts=HOST,... [OPTION...]",
        description = {
            "Writes the configuration and credentials of a chain on a list of hosts.",
            "Each hub gets a third of the hub hosts, in order. Each store gets the next three store hosts, and the"
                    + " list repeats when it runs out."
        },
        footer = {
            "  escrow init --dir chain --stores 30 --hosts node1,node2,node3 --backup-url file:/mnt/backup/escrow",
            "  escrow init --dir chain --stores 1800 --shards 8 --backup-url file:/mnt/backup/escrow \\",
            "      --hub-hosts hub1,hub2,hub3 --store-hosts $(cat store-hosts.txt)"
        })
final class InitCommand extends BaseCommand {
    @Mixin
    private DirectoryOption directory;

    /** Assumes no deduplication: a receiver that ignores the key would otherwise run an action at every retry. */
    @Mixin
    private ChainOptions chain = new ChainOptions(0);

    @Option(
            names = {"--hosts", "--store-hosts"},
            paramLabel = "HOST,...",
            split = ",",
            arity = "1..*",
            hideParamSyntax = true,
            required = true,
            converter = Converters.HostName.class,
            description = "The names or IP addresses of the stores' machines.")
    private List<String> storeHosts;

    @Option(
            names = "--hub-hosts",
            paramLabel = "HOST,...",
            split = ",",
            arity = "1..*",
            hideParamSyntax = true,
            converter = Converters.HostName.class,
            description = "The hubs' machines. Default: the stores' machines.")
    private List<String> hubHosts = List.of();

    @Option(
            names = "--base-port",
            paramLabel = "P",
            converter = Converters.Port.class,
            description = "The first port on each host. Each node uses two. Default: ${DEFAULT-VALUE}.")
    private int basePort = ClusterUpCommand.DEFAULT_BASE_PORT;

    @Mixin
    private BackupOptions backupOptions;

    @Override
    void execute() throws IOException {
        if (directory.getDirectory().exists()) {
            throw new CommandException(directory.path + " already holds a cluster. Choose another --dir.");
        }
        List<String> distinctStoreHosts = storeHosts.stream().distinct().toList();
        List<String> distinctHubHosts = hubHosts.isEmpty()
                ? distinctStoreHosts
                : hubHosts.stream().distinct().toList();
        Deployment deployment = new HostLayout(basePort, List.of())
                .placeChain(
                        chain.applyStrictTills(chain.createSettings().withStrictTills(true)),
                        distinctHubHosts,
                        distinctStoreHosts);
        directory.getDirectory().create(deployment, selectBackup(distinctHubHosts));

        if (Math.min(distinctStoreHosts.size(), distinctHubHosts.size()) < NodeId.REPLICA_COUNT) {
            getErrorOutput()
                    .println("escrow: warning: with fewer than 3 hosts, losing one can lose acknowledged sales");
        }
        getOutput()
                .printf(
                        "Wrote %d nodes on %d hosts to %s. Keep its secrets.json private.%n",
                        deployment.nodes().size(), deployment.groupNodesByHost().size(), directory.path);
        getOutput().println(HostCommand.describeInstallation(directory.path));
    }

    private BackupSetting selectBackup(List<String> distinctHubHosts) {
        BackupSetting setting = backupOptions.findSetting();
        if (setting == null && distinctHubHosts.size() > 1) {
            throw createUsageError("Give --backup-url, a repository that all hubs can reach, or --no-backup.");
        }
        return Objects.requireNonNullElse(setting, BackupSetting.LOCAL_DIRECTORY);
    }
}
