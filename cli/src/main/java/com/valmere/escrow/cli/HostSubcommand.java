package com.valmere.escrow.cli;

import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.launch.NodeProcesses;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command for the nodes of one host, or for some of them. */
abstract class HostSubcommand extends BaseCommand {
    @Mixin
    DirectoryOption directory;

    @Option(names = "--host", paramLabel = "HOST", required = true, description = "A host as 'init' was given it.")
    String host;

    @Option(names = "--node", paramLabel = "NODE_ID", split = ",", description = "Only these nodes of the host.")
    private List<NodeId> selectedNodes = List.of();

    static List<NodePlacement> requireHost(
            Deployment deployment, Map<String, List<NodePlacement>> nodesByHost, String host) {
        List<NodePlacement> nodes = nodesByHost.get(host);
        if (nodes == null) {
            throw new InvalidArgumentException("the deployment has no host " + host + ". Give the name as 'init' or"
                    + " 'store add' was given it, such as "
                    + deployment.nodes().getLast().advertisedHost() + ".");
        }
        return nodes;
    }

    abstract void handleNodes(List<NodePlacement> nodes) throws IOException;

    @Override
    final void execute() throws IOException {
        Deployment deployment = directory.readDeployment();
        List<NodePlacement> nodes = requireHost(deployment, deployment.groupNodesByHost(), host);
        for (NodeId id : selectedNodes) {
            if (nodes.stream().noneMatch(node -> node.id().equals(id))) {
                throw new InvalidArgumentException(
                        "the host " + host + " has no node " + id + ". It has " + joinIds(nodes) + ".");
            }
        }
        handleNodes(nodes.stream()
                .filter(node -> selectedNodes.isEmpty() || selectedNodes.contains(node.id()))
                .toList());
    }

    final void printResult(String state, List<NodePlacement> nodes) {
        getOutput().println(state + ": " + joinIds(nodes) + ".");
    }

    final NodeProcesses openProcesses() throws IOException {
        return new NodeProcesses(directory.getDirectory());
    }

    final List<NodePlacement> requireHubNodes(List<NodePlacement> nodes) {
        List<NodePlacement> hubNodes = nodes.stream()
                .filter(node -> node.id().role() == NodeId.Role.HUB)
                .toList();
        if (hubNodes.isEmpty()) {
            throw new InvalidArgumentException("this command is for hub nodes, but got: " + joinIds(nodes) + ".");
        }
        return hubNodes;
    }

    private static String joinIds(List<NodePlacement> nodes) {
        return nodes.stream().map(node -> node.id().toString()).collect(Collectors.joining(", "));
    }
}
