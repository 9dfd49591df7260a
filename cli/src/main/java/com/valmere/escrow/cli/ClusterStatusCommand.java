package com.valmere.escrow.cli;

import com.valmere.escrow.admin.api.DeploymentClient;
import com.valmere.escrow.admin.api.NodeStatus;
import com.valmere.escrow.admin.deployment.TokenName;
import com.valmere.escrow.admin.launch.NodeProcesses;
import com.valmere.escrow.localcluster.LocalCluster;
import com.valmere.escrow.localcluster.proxy.Cut;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Lists the nodes and the cuts. It also works on the directory of 'escrow init'.",
        footer = {
            "  escrow cluster status --dir /tmp/chain",
            "  escrow cluster status --dir /tmp/chain --json | jq -r .admin_token"
        })
final class ClusterStatusCommand extends BaseCommand {
    private static final String ROW_FORMAT = "%-14s %-8s %-13s %-12s %s%n";

    private record ClusterStatus(
            String adminToken,
            String readToken,
            Map<Integer, String> tillTokens,
            List<NodeStatus> nodes,
            List<Cut> cuts) {}

    @Mixin
    private DirectoryOption directory;

    @Option(names = "--json", description = "Print one JSON object, which includes the tokens.")
    private boolean isJson;

    @Override
    void execute() throws IOException {
        try (DeploymentClient client = directory.openClient()) {
            List<NodeStatus> nodes = new NodeProcesses(directory.getDirectory())
                    .getStatuses(client.getDeployment().nodes(), client);
            List<Cut> cuts = LocalCluster.isLocalCluster(directory.path)
                    ? directory.openCluster().getLinks().getConditions().cuts()
                    : List.of();
            if (isJson) {
                Map<Integer, String> tillTokens = new TreeMap<>();
                client.getDeployment().getStores().forEach(store -> tillTokens.put(store, client.getTillToken(store)));
                String readToken = directory.getDirectory().readSecrets().getToken(TokenName.READ);
                printJson(new ClusterStatus(client.getAdminToken(), readToken, tillTokens, nodes, cuts));
            } else {
                printTable(nodes, cuts);
            }
        }
    }

    private void printTable(List<NodeStatus> nodes, List<Cut> cuts) {
        boolean isLocalCluster = LocalCluster.isLocalCluster(directory.path);
        getOutput().printf(ROW_FORMAT, "NODE", "PID", "STATE", "MODE", "URL");
        for (NodeStatus node : nodes) {
            String pid = Objects.toString(node.pid(), "-");
            String mode = Objects.toString(node.mode(), "-");
            getOutput().printf(ROW_FORMAT, node.id(), pid, describeState(node, isLocalCluster), mode, node.url());
        }
        for (Cut cut : cuts) {
            String peers = cut.peers().isEmpty() ? "all" : cut.peers().toString();
            String direction = cut.direction().name().toLowerCase(Locale.ROOT);
            getOutput().println("cut: " + cut.side() + " from " + peers + ", direction " + direction);
        }
    }

    private static String describeState(NodeStatus node, boolean isLocalCluster) {
        if (node.isResponding()) {
            return node.isLeader() ? "leader" : "follower";
        }
        // The process table says nothing about a node on another host.
        return isLocalCluster && node.pid() == null ? "stopped" : "unavailable";
    }
}
