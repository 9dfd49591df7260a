package com.valmere.escrow.transport.peer;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * The received messages that wait for a node's event loop. Regular messages overtake bulk ones, and each sender has a
 * bounded share, so neither a transfer nor a faulty store displaces a Raft message or a report. Thread-safe.
 */
final class InputQueue {
    static final int STORE_CAPACITY_BYTES = 8 << 20;
    private static final int HUB_CAPACITY_BYTES = 64 << 20;

    /** Bounds the number of a sender's small messages too. */
    private static final int MESSAGE_OVERHEAD_BYTES = 1 << 10;

    /** A few milliseconds of work, for which a Raft message or a timer may wait. */
    static final int REPORT_QUANTUM_BYTES = 32 << 10;

    private record Message(NodeId sender, int sizeBytes, Runnable delivery) {}

    private final Executor loop;
    private final Map<NodeId, Integer> queuedBytesBySender = new HashMap<>();
    private final ArrayDeque<Message> bulkMessages = new ArrayDeque<>();
    private final ArrayDeque<Message> reportMessages = new ArrayDeque<>();
    private List<Message> regularMessages = new ArrayList<>();
    private boolean isDeliveryScheduled;

    InputQueue(Executor loop) {
        this.loop = loop;
    }

    /** Runs {@code delivery} on the loop, or returns false if the share of {@code sender} is full. */
    synchronized boolean offerMessage(NodeId sender, Channel channel, int sizeBytes, Runnable delivery) {
        int capacityBytes = sender.role() == NodeId.Role.STORE ? STORE_CAPACITY_BYTES : HUB_CAPACITY_BYTES;
        if (queuedBytesBySender.getOrDefault(sender, 0) >= capacityBytes) {
            return false;
        }
        addMessage(selectQueue(channel), new Message(sender, sizeBytes + MESSAGE_OVERHEAD_BYTES, delivery));
        return true;
    }

    /** Runs {@code event} on the loop, in order with the regular messages. */
    synchronized void addEvent(NodeId peer, Runnable event) {
        addMessage(regularMessages, new Message(peer, 0, event));
    }

    private Collection<Message> selectQueue(Channel channel) {
        if (channel == Channel.SHARD_REPORT) {
            return reportMessages;
        }
        return channel.isBulk() ? bulkMessages : regularMessages;
    }

    private void addMessage(Collection<Message> messages, Message message) {
        messages.add(message);
        queuedBytesBySender.merge(message.sender(), message.sizeBytes(), Integer::sum);
        scheduleDelivery();
    }

    private void scheduleDelivery() {
        if (!isDeliveryScheduled) {
            isDeliveryScheduled = true;
            loop.execute(
                    () -> takeMessages().forEach(message -> message.delivery().run()));
        }
    }

    /** Takes all regular messages, a quantum of reports, and one bulk message. */
    private synchronized List<Message> takeMessages() {
        List<Message> messages = regularMessages;
        regularMessages = new ArrayList<>();
        for (int sizeBytes = 0; sizeBytes < REPORT_QUANTUM_BYTES && !reportMessages.isEmpty(); ) {
            sizeBytes += reportMessages.element().sizeBytes();
            messages.add(reportMessages.remove());
        }
        if (!bulkMessages.isEmpty()) {
            messages.add(bulkMessages.remove());
        }
        messages.forEach(message -> queuedBytesBySender.merge(message.sender(), -message.sizeBytes(), Integer::sum));
        isDeliveryScheduled = false;
        if (!bulkMessages.isEmpty() || !reportMessages.isEmpty()) {
            scheduleDelivery();
        }
        return messages;
    }
}
