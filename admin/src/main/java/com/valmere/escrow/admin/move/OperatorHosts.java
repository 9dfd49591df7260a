package com.valmere.escrow.admin.move;

import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.DeploymentDirectory;
import com.valmere.escrow.admin.deployment.HostLayout;
import com.valmere.escrow.admin.deployment.MovePlan;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.runtime.NodeId;
import java.util.List;
import java.util.function.Consumer;

/** The hosts of a deployment that {@code escrow init} made. Their operator installs, starts and stops the processes. */
public record OperatorHosts(DeploymentDirectory directory, Consumer<String> output) implements MoveHosts {
    @Override
    public void checkTarget(Deployment deployment, NodeId node, String host) {
        String sourceHost = deployment.getNode(node).advertisedHost();
        if (HostLayout.isLoopbackHost(host) != HostLayout.isLoopbackHost(sourceHost)) {
            throw new IllegalArgumentException(
                    "--to and the node's host must both be loopback addresses, or neither, but got " + host + " and "
                            + sourceHost + ".");
        }
        List<String> peerHosts = node.getPeers().stream()
                .map(peer -> deployment.getNode(peer).advertisedHost())
                .toList();
        if (peerHosts.contains(host) && !peerHosts.contains(sourceHost)) {
            throw new IllegalArgumentException(host + " already runs a replica of shard " + node.group()
                    + ", so its loss would take two of the three. Choose another --to.");
        }
    }

    @Override
    public NodePlacement placeTarget(NodePlacement source, String host, List<NodePlacement> processes) {
        return HostLayout.ofExistingNodes(processes).placeNode(source.id(), source.region(), host);
    }

    @Override
    public void startStandby(MovePlan plan) {
        output.accept("""
                %1$s must run on %2$s, at ports %3$d and %4$d. Unless it does, install it as in docs/operations.md, and do not format it:
                  escrow host export --dir %5$s --to FILES   # then copy FILES/%2$s to DIR on that host
                  escrow host start --dir DIR --host %2$s   # or run 'escrow node' under systemd\
                """.formatted(
                        plan.getNode(),
                        plan.target().advertisedHost(),
                        plan.target().httpListenAddress().port(),
                        plan.target().peerListenAddress().port(),
                        directory.root()));
    }

    @Override
    public void discardStandby(MovePlan plan) {
        output.accept("Stop " + plan.getNode() + " on " + plan.target().advertisedHost()
                + " if it runs there, and delete its files and data directory.");
    }

    @Override
    public String describeCleanup(MovePlan plan) {
        return "Once every store has reconnected, stop " + plan.getNode() + " on "
                + plan.source().advertisedHost() + ", and delete its files and data directory there.";
    }
}
