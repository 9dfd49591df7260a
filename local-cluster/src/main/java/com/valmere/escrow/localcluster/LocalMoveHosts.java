package com.valmere.escrow.localcluster;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.LockFile;
import com.valmere.escrow.admin.deployment.Deployment;
import com.valmere.escrow.admin.deployment.MovePlan;
import com.valmere.escrow.admin.deployment.NodePlacement;
import com.valmere.escrow.admin.launch.NodeProcesses;
import com.valmere.escrow.admin.move.MoveHosts;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;

/** The hosts of a local cluster are loopback addresses. A node keeps its ports, and has a data directory for each address. */
public final class LocalMoveHosts implements MoveHosts {
    private static final String OCTET = "(25[0-4]|2[0-4]\\d|1\\d\\d|[1-9]\\d?)";

    private final LocalCluster cluster;
    private final NodeProcesses processes;

    public LocalMoveHosts(LocalCluster cluster) throws IOException {
        this.cluster = cluster;
        this.processes = new NodeProcesses(cluster.getDirectory());
    }

    @Override
    public void checkTarget(Deployment deployment, NodeId node, String host) {
        if (!host.matches("127\\.0\\.0\\." + OCTET)) {
            throw new IllegalArgumentException(
                    "in a local cluster, --to must be an address from 127.0.0.1 to 127.0.0.254, but got " + host + ".");
        }
        if (processes
                .listRunningNodes(
                        node.getPeers().stream().map(deployment::getNode).toList())
                .isEmpty()) {
            throw new CommandException("shard " + node.group() + " is stopped. Run 'escrow cluster up --dir "
                    + cluster.getDirectory().root() + "' first.");
        }
    }

    @Override
    public NodePlacement placeTarget(NodePlacement source, String host, List<NodePlacement> allProcesses) {
        return LocalNetwork.relocateNode(source, host);
    }

    @Override
    public void startSource(MovePlan plan) throws IOException {
        cluster.startNodes(List.of(plan.getNode()));
    }

    @Override
    public void startStandby(MovePlan plan) throws IOException {
        processes.startStandby(plan.target());
    }

    @Override
    public void discardStandby(MovePlan plan) throws IOException {
        processes.killStandbys(List.of(plan.target()));
    }

    /** The commit rewrites the files from which the source runs. */
    @Override
    public void prepareCommit(MovePlan plan) throws IOException {
        processes.stopNodes(List.of(plan.source()));
    }

    /** A process is identified by its configuration file, so the node starts anew from the one that the commit has written. */
    @Override
    public void replaceSource(MovePlan plan) throws IOException {
        LockFile.ofNodes(cluster.getDirectory().root()).runLocked(() -> {
            processes.killStandbys(List.of(plan.target()));
            cluster.updateRoutes();
            cluster.startNodes(List.of(plan.getNode()));
        });
    }

    @Override
    public String describeCleanup(MovePlan plan) {
        return "You may delete " + cluster.getDirectory().getDataDirectory(plan.source()) + ".";
    }
}
