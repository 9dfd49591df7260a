package com.valmere.escrow.cli;

import com.valmere.escrow.admin.deployment.NodePlacement;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "metrics-targets",
        description = "Prints every node as a Prometheus file_sd target, with the labels that the alert rules use.",
        footer = "  escrow metrics-targets --dir chain > escrow-targets.json")
final class MetricsTargetsCommand extends BaseCommand {
    @Mixin
    private DirectoryOption directory;

    record TargetGroup(List<String> targets, Map<String, String> labels) {}

    @Override
    void execute() throws IOException {
        printJson(directory.readDeployment().nodes().stream()
                .map(MetricsTargetsCommand::describeNode)
                .toList());
    }

    private static TargetGroup describeNode(NodePlacement node) {
        Map<String, String> labels = Map.of(
                "__scheme__", node.getUrl().getScheme(),
                "node", node.id().toString(),
                "role", node.id().role().name().toLowerCase(Locale.ROOT),
                "group", String.valueOf(node.id().group()));
        return new TargetGroup(List.of(node.getUrl().getAuthority()), new TreeMap<>(labels));
    }
}
