package com.valmere.escrow.simulator;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Carries messages between simulated processes. By default every link is {@link LinkConditions#LOCAL}. */
public final class SimulatedNetwork {
    private static final long MAX_QUEUE_SIZE_BYTES = 2L * Network.MAX_MESSAGE_SIZE_BYTES;

    /** A fault that lasts until it is healed. */
    public interface Cut {
        void heal();
    }

    /** Sees each message when it is sent, and returns whether the network carries it. */
    public interface MessageFilter {
        boolean isCarried(NodeId sender, NodeId recipient, Channel channel, ByteString payload);
    }

    private final Simulator simulator;
    private final RandomGenerator random;
    private final List<BiPredicate<NodeId, NodeId>> cuts = new ArrayList<>();
    private final List<MessageFilter> filters = new ArrayList<>();
    private final Map<NodeId, Long> resetTimeUsByRecipient = new HashMap<>();
    private BiFunction<NodeId, NodeId, LinkConditions> conditions = (_, _) -> LinkConditions.LOCAL;
    private long lastArrivalTimeUs;

    SimulatedNetwork(Simulator simulator, RandomGenerator random) {
        this.simulator = simulator;
        this.random = random;
    }

    public void setConditions(LinkConditions allLinks) {
        conditions = (_, _) -> allLinks;
    }

    /** Sets the conditions as a function of sender and recipient, which is called for each message. */
    public void setConditions(BiFunction<NodeId, NodeId, LinkConditions> conditionsByLink) {
        conditions = conditionsByLink;
    }

    /** Silently drops traffic, including what is in flight, while {@code isCut(sender, recipient)} is true. */
    public Cut cutOneWay(BiPredicate<NodeId, NodeId> isCut) {
        cuts.add(isCut);
        return () -> cuts.remove(isCut);
    }

    /** Cuts the nodes that match {@code isInside} off from all others, in both directions. */
    public Cut isolate(Predicate<NodeId> isInside) {
        return cutOneWay((sender, recipient) -> isInside.test(sender) != isInside.test(recipient));
    }

    /** Adds a filter, to drop chosen messages or to observe traffic. */
    public Cut addFilter(MessageFilter filter) {
        filters.add(filter);
        return () -> filters.remove(filter);
    }

    /** Drops the messages that are on their way to {@code recipient}, as when its machine is replaced. */
    public void resetConnections(NodeId recipient) {
        resetTimeUsByRecipient.put(recipient, simulator.getTimeUs());
    }

    /** Heals every cut. Filters stay. */
    public void healAll() {
        cuts.clear();
    }

    /** Returns when the messages that are now queued will have arrived. They keep the rate at which they were queued. */
    public long getDrainTimeMs() {
        return lastArrivalTimeUs / 1_000;
    }

    void transmit(Connection connection, Channel channel, ByteString payload) {
        for (int i = 0; i < filters.size(); i++) {
            if (!filters.get(i).isCarried(connection.sender, connection.recipient, channel, payload)) {
                return;
            }
        }
        LinkConditions link = conditions.apply(connection.sender, connection.recipient);
        long nowUs = simulator.getTimeUs();
        if (isCut(connection.sender, connection.recipient)
                || connection.getQueuedBytes(nowUs, channel.isBulk(), link.bytesPerSecond()) > MAX_QUEUE_SIZE_BYTES
                || drawBoolean(link.lossProbability())) {
            return;
        }
        long latencyUs = link.latencyUs() + random.nextLong(link.jitterUs() + 1);
        long arrivalTimeUs =
                connection.enqueue(nowUs, channel.isBulk(), payload.size(), link.bytesPerSecond(), latencyUs);
        lastArrivalTimeUs = Math.max(lastArrivalTimeUs, arrivalTimeUs);
        Runnable delivery = () -> deliver(connection, channel, payload, nowUs);
        long holdUs = drawBoolean(link.reorderProbability()) ? drawReorderDelayUs(link) : 0;
        simulator.scheduleAt(arrivalTimeUs + holdUs, delivery);
        if (drawBoolean(link.duplicateProbability())) {
            simulator.scheduleAt(arrivalTimeUs + drawReorderDelayUs(link), delivery);
        }
    }

    void transmitClose(Connection connection) {
        sendDisconnectHint(connection.sender, connection.recipient);
    }

    private void deliver(Connection connection, Channel channel, ByteString payload, long sendTimeUs) {
        if (isCut(connection.sender, connection.recipient)
                || sendTimeUs <= resetTimeUsByRecipient.getOrDefault(connection.recipient, -1L)) {
            return;
        }
        SimulatedProcess recipient = simulator.findProcess(connection.recipient);
        if (recipient == null) {
            sendDisconnectHint(connection.recipient, connection.sender);
        } else {
            recipient.receiveMessage(connection.sender, channel, payload);
        }
    }

    private void sendDisconnectHint(NodeId stoppedNode, NodeId peer) {
        SimulatedProcess process = simulator.findProcess(peer);
        if (process != null && !isCut(stoppedNode, peer)) {
            long latencyUs = conditions.apply(stoppedNode, peer).latencyUs();
            simulator.scheduleAt(simulator.getTimeUs() + latencyUs, () -> process.receiveDisconnect(stoppedNode));
        }
    }

    private boolean isCut(NodeId sender, NodeId recipient) {
        for (BiPredicate<NodeId, NodeId> cut : cuts) {
            if (cut.test(sender, recipient)) {
                return true;
            }
        }
        return false;
    }

    private boolean drawBoolean(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private long drawReorderDelayUs(LinkConditions link) {
        return random.nextLong(link.maxReorderDelayMs() * Simulator.MICROS_PER_MILLI + 1);
    }
}
