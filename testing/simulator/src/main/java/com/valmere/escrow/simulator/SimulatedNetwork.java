package com.valmere.escrow.simulator;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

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

    /** A message that has not yet arrived. */
    private final class Transmission {
        final Connection connection;
        final Channel channel;
        final ByteString payload;
        final long sendTimeUs = simulator.getTimeUs();
        final long latencyUs;
        /** The delay of each copy after the arrival time. */
        final List<Long> copyDelaysUs = new ArrayList<>();

        long bytesPerSecond;
        long arrivalTimeUs;
        int enqueueCount;

        Transmission(Connection connection, Channel channel, ByteString payload, long latencyUs) {
            this.connection = connection;
            this.channel = channel;
            this.payload = payload;
            this.latencyUs = latencyUs;
        }

        boolean isQueued() {
            return arrivalTimeUs - latencyUs > simulator.getTimeUs();
        }

        /** Cancels the deliveries of an earlier call. */
        void enqueue(long newBytesPerSecond) {
            int expectedEnqueueCount = ++enqueueCount;
            bytesPerSecond = newBytesPerSecond;
            arrivalTimeUs = connection.enqueue(
                    simulator.getTimeUs(), channel.isBulk(), payload.size(), bytesPerSecond, latencyUs);
            for (long delayUs : copyDelaysUs) {
                simulator.scheduleAt(arrivalTimeUs + delayUs, () -> {
                    if (enqueueCount == expectedEnqueueCount) {
                        transmissions.remove(this);
                        deliver(connection, channel, payload, sendTimeUs);
                    }
                });
            }
        }
    }

    private final Simulator simulator;
    private final RandomGenerator random;
    private final List<BiPredicate<NodeId, NodeId>> cuts = new ArrayList<>();
    private final List<MessageFilter> filters = new ArrayList<>();
    private final Map<NodeId, Long> resetTimeUsByRecipient = new HashMap<>();
    private BiFunction<NodeId, NodeId, LinkConditions> conditions = (_, _) -> LinkConditions.LOCAL;
    private final Set<Transmission> transmissions = new LinkedHashSet<>();

    SimulatedNetwork(Simulator simulator, RandomGenerator random) {
        this.simulator = simulator;
        this.random = random;
    }

    public void setConditions(LinkConditions allLinks) {
        setConditions((_, _) -> allLinks);
    }

    /** Sets the conditions as a function of sender and recipient, which is called for each message. The queue of a link that becomes faster drains at the new rate. */
    public void setConditions(BiFunction<NodeId, NodeId, LinkConditions> conditionsByLink) {
        conditions = conditionsByLink;
        Set<Connection> fasterConnections = transmissions.stream()
                .filter(transmission ->
                        transmission.isQueued() && getRate(transmission.connection) > transmission.bytesPerSecond)
                .map(transmission -> transmission.connection)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        fasterConnections.forEach(Connection::clearQueues);
        for (Transmission transmission : transmissions) {
            Connection connection = transmission.connection;
            if (!fasterConnections.contains(connection)) {
                continue;
            }
            if (transmission.isQueued()) {
                transmission.enqueue(getRate(connection));
            } else {
                connection.retainArrival(transmission.channel.isBulk(), transmission.arrivalTimeUs);
            }
        }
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

    /** Returns when the messages that are now queued will have arrived. */
    public long getDrainTimeMs() {
        return transmissions.stream()
                        .mapToLong(transmission -> transmission.arrivalTimeUs)
                        .max()
                        .orElse(0)
                / 1_000;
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
        Transmission transmission = new Transmission(connection, channel, payload, latencyUs);
        transmission.copyDelaysUs.add(drawBoolean(link.reorderProbability()) ? drawReorderDelayUs(link) : 0);
        if (drawBoolean(link.duplicateProbability())) {
            transmission.copyDelaysUs.add(drawReorderDelayUs(link));
        }
        transmissions.add(transmission);
        transmission.enqueue(link.bytesPerSecond());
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

    private long getRate(Connection connection) {
        return conditions.apply(connection.sender, connection.recipient).bytesPerSecond();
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
