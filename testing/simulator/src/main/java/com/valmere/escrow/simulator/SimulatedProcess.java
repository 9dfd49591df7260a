package com.valmere.escrow.simulator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One run of a node: its event loop, its HTTP server and its end of the network. */
final class SimulatedProcess implements Network {
    private final Simulator simulator;
    private final NodeId id;
    private final SimulatedEventLoop loop;
    private final List<SimulatedEventLoop> loops = new ArrayList<>();
    private final SimulatedHttpServer httpServer;
    private final Map<Channel, MessageHandler> handlers = new EnumMap<>(Channel.class);
    private final Map<Channel, SimulatedEventLoop> secondaryLoopsByChannel = new EnumMap<>(Channel.class);
    private final List<Consumer<NodeId>> disconnectListeners = new ArrayList<>();
    private final Map<NodeId, Connection> connections = new LinkedHashMap<>();

    SimulatedProcess(Simulator simulator, SimulatedHost host, RandomGenerator random) {
        this.simulator = simulator;
        this.id = host.getId();
        this.loop = new SimulatedEventLoop(simulator, host, random);
        loops.add(loop);
        this.httpServer = new SimulatedHttpServer(simulator, id, loop);
    }

    @Override
    public void send(NodeId recipient, Channel channel, ByteString payload) {
        if (payload.size() > MAX_MESSAGE_SIZE_BYTES) {
            throw new IllegalArgumentException(channel + " message of " + payload.size() + " bytes is too large");
        }
        if (loop.getBlockedTimeMs() > 0 && !isSecondaryLoopRunning()) {
            simulator.schedule(loop.getBlockedTimeMs(), () -> sendNow(recipient, channel, payload));
        } else {
            sendNow(recipient, channel, payload);
        }
    }

    private boolean isSecondaryLoopRunning() {
        return loops.stream().skip(1).anyMatch(SimulatedEventLoop::isTaskRunning);
    }

    private void sendNow(NodeId recipient, Channel channel, ByteString payload) {
        if (loop.isStopped() || !channel.isAllowedBetween(id, recipient)) {
            return;
        }
        if (recipient.equals(id)) {
            getReceivingLoop(channel).execute(() -> handleMessage(id, channel, payload));
            return;
        }
        boolean canDial = id.role() == NodeId.Role.STORE || recipient.role() == NodeId.Role.HUB;
        if (canDial || connections.containsKey(recipient)) {
            simulator.getNetwork().transmit(openConnection(recipient), channel, payload);
        }
    }

    /** Nothing is queued: {@link #send} transmits at once. */
    @Override
    public void flush() {}

    @Override
    public void subscribe(Channel channel, MessageHandler handler) {
        if (handlers.putIfAbsent(channel, handler) != null) {
            throw new IllegalStateException(id + " already has a handler for " + channel);
        }
        loops.stream()
                .skip(1)
                .filter(SimulatedEventLoop::isTaskRunning)
                .forEach(secondaryLoop -> secondaryLoopsByChannel.put(channel, secondaryLoop));
    }

    @Override
    public void addDisconnectListener(Consumer<NodeId> listener) {
        disconnectListeners.add(listener);
    }

    @Override
    public Optional<ByteString> findGroupSecret() {
        return simulator.hasGroupSecrets()
                ? Optional.of(ByteString.copyFromUtf8("secret of group " + id.group()))
                : Optional.empty();
    }

    SimulatedEventLoop getLoop() {
        return loop;
    }

    /** Returns the main loop, followed by the secondary ones. */
    List<SimulatedEventLoop> getLoops() {
        return loops;
    }

    SimulatedHttpServer getHttpServer() {
        return httpServer;
    }

    void receiveMessage(NodeId sender, Channel channel, ByteString payload) {
        openConnection(sender);
        getReceivingLoop(channel).dispatch(() -> handleMessage(sender, channel, payload));
    }

    void receiveDisconnect(NodeId peer) {
        connections.remove(peer);
        loop.dispatch(() -> disconnectListeners.forEach(listener -> listener.accept(peer)));
    }

    void closeConnections() {
        connections.values().forEach(simulator.getNetwork()::transmitClose);
    }

    void stop() {
        loops.forEach(SimulatedEventLoop::stop);
        httpServer.stop();
    }

    private SimulatedEventLoop getReceivingLoop(Channel channel) {
        return secondaryLoopsByChannel.getOrDefault(channel, loop);
    }

    private Connection openConnection(NodeId peer) {
        return connections.computeIfAbsent(peer, _ -> new Connection(id, peer));
    }

    private void handleMessage(NodeId sender, Channel channel, ByteString payload) {
        MessageHandler handler = handlers.get(channel);
        try {
            if (handler != null) {
                handler.handleMessage(sender, payload);
            }
        } catch (InvalidProtocolBufferException e) {
            // The simulated network never corrupts a payload, so the sender has a bug.
            throw new IllegalStateException(sender + " sent a malformed " + channel + " message", e);
        }
    }
}
