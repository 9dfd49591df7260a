package com.valmere.escrow.simulation;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedNetwork;
import com.valmere.escrow.simulator.Simulator;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Faults of links. Each method starts one at a node, and returns the action that ends it. */
final class NetworkFaults {
    static final long MAX_MESSAGE_DELAY_MS = 12_000;

    private final Simulator simulator;
    private final SimulatedNetwork network;
    private final RandomGenerator random;

    NetworkFaults(Simulator simulator) {
        this.simulator = simulator;
        this.network = simulator.getNetwork();
        this.random = simulator.createRandom();
    }

    /** Cuts off the node's store, or its hub. */
    Runnable cutSite(NodeId node) {
        return network.isolate(getSite(node))::heal;
    }

    Runnable cutSiteOneWay(NodeId node) {
        Predicate<NodeId> isSource =
                random.nextBoolean() ? getSite(node) : getSite(node).negate();
        return network.cutOneWay((sender, recipient) -> isSource.test(sender) && !isSource.test(recipient))::heal;
    }

    /** Cuts a hub off together with the stores of its region. */
    Runnable cutRegion(NodeId node) {
        return network.isolate(other -> getRegion(other) == getRegion(node))::heal;
    }

    Runnable flapSite(NodeId node) {
        long periodMs = random.nextLong(500, 9_000);
        Predicate<NodeId> site = getSite(node);
        return network.isolate(other -> site.test(other) && simulator.getTimeMs() % periodMs < periodMs * 2 / 3)::heal;
    }

    /** Cuts a node off from its Raft group only. If it leads, it is deposed but still talks to everyone else. */
    Runnable cutFromGroup(NodeId node) {
        List<NodeId> group = node.getGroupMembers();
        return network.cutOneWay((sender, recipient) ->
                group.contains(sender) && group.contains(recipient) && (sender.equals(node) || recipient.equals(node)))
                ::heal;
    }

    /** Drops all that a node sends to its group, or all that it receives from it. */
    Runnable cutFromGroupOneWay(NodeId node) {
        List<NodeId> group = node.getGroupMembers();
        boolean isOutbound = random.nextBoolean();
        return network.cutOneWay((sender, recipient) ->
                group.contains(sender) && group.contains(recipient) && node.equals(isOutbound ? sender : recipient))
                ::heal;
    }

    /** Drops what a node sends to one other member of its group. */
    Runnable cutGroupLinkOneWay(NodeId node) {
        NodeId peer = node.getGroupMembers().get((node.replica() + random.nextInt(2)) % NodeId.REPLICA_COUNT);
        return network.cutOneWay((sender, recipient) -> sender.equals(node) && recipient.equals(peer))::heal;
    }

    /** Drops a site's bulk traffic of one kind, so that its directory or its archive lags behind its sessions. */
    Runnable stallBulkChannel(NodeId node) {
        Channel stalled = random.nextBoolean() ? Channel.ALLOWANCES : Channel.ARCHIVE;
        Predicate<NodeId> site = getSite(node);
        return network.addFilter((sender, recipient, channel, _) ->
                channel != stalled || site.test(sender) == site.test(recipient))::heal;
    }

    /** Loses, duplicates and delays messages on every link, or on every link between a store and a hub. */
    Runnable degradeLinks(boolean isEveryLink) {
        double probability = random.nextDouble(isEveryLink ? 0.08 : 0.35);
        long maxDelayMs = random.nextBoolean() ? 300 : 10_000;
        network.setConditions((sender, recipient) -> {
            LinkConditions link = SimulatedCluster.getDefaultConditions(sender, recipient);
            return isEveryLink || sender.role() != recipient.role() ? link.withFaults(probability, maxDelayMs) : link;
        });
        return () -> network.setConditions(SimulatedCluster::getDefaultConditions);
    }

    /** Delays one direction of a site's links as a stalled router does: newer messages overtake the held ones. */
    Runnable holdMessages(NodeId node) {
        Predicate<NodeId> isSource =
                random.nextBoolean() ? getSite(node) : getSite(node).negate();
        network.setConditions((sender, recipient) -> {
            LinkConditions link = SimulatedCluster.getDefaultConditions(sender, recipient);
            return isSource.test(sender) && !isSource.test(recipient)
                    ? new LinkConditions(
                            link.latencyUs(), link.jitterUs(), link.bytesPerSecond(), 0, 1, 1, MAX_MESSAGE_DELAY_MS)
                    : link;
        });
        return () -> network.setConditions(SimulatedCluster::getDefaultConditions);
    }

    /** Gives a site's links a long round trip, and so little bandwidth that queues build up. */
    Runnable throttleSite(NodeId node) {
        LinkConditions slowLink = LinkConditions.LOCAL
                .withRoundTripMs(random.nextLong(1_500))
                .withBytesPerSecond(random.nextLong(500, 5_000));
        Predicate<NodeId> site = getSite(node);
        network.setConditions((sender, recipient) -> site.test(sender) == site.test(recipient)
                ? SimulatedCluster.getDefaultConditions(sender, recipient)
                : slowLink);
        return () -> network.setConditions(SimulatedCluster::getDefaultConditions);
    }

    private static Predicate<NodeId> getSite(NodeId node) {
        return other -> other.role() == node.role()
                && (node.role() == NodeId.Role.STORE
                        ? other.group() == node.group()
                        : other.replica() == node.replica());
    }

    private static int getRegion(NodeId node) {
        return node.role() == NodeId.Role.HUB ? node.replica() : SimulatedCluster.getHomeHub(node.group());
    }
}
