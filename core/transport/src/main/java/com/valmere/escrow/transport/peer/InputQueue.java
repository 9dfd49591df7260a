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
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The received messages that wait for a node's event loop. Regular messages overtake bulk ones, and each sender has a
 * bounded share, so neither a transfer nor a faulty store displaces a Raft message or a report. Thread-safe.
 */
final class InputQueue {
    static final int STORE_CAPACITY_BYTES = 8 << 20;
    private static final int HUB_CAPACITY_BYTES = 64 << 20;

    /** Bounds the number of a sender's small messages too. */
    private static final int MESSAGE_OVERHEAD_BYTES = 1 << 10;

    /**
     * How long reports may delay Raft's messages. With much less, a loop that applies bulk work would fall behind with its
     * reports, and their leases would lapse.
     */
    static final long REPORT_QUANTUM_MS = 150;

    private record Message(NodeId sender, int sizeBytes, Runnable delivery) {}

    private final Executor loop;
    private final LongSupplier clockMs;
    private final Map<NodeId, Integer> queuedBytesBySender = new HashMap<>();
    private final ArrayDeque<Message> bulkMessages = new ArrayDeque<>();
    private final ArrayDeque<Message> reportMessages = new ArrayDeque<>();
    private List<Message> regularMessages = new ArrayList<>();
    private boolean isDeliveryScheduled;

    InputQueue(Executor loop, LongSupplier clockMs) {
        this.clockMs = clockMs;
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
        // A probe that overtook its store's backlog would make the store send that backlog again.
        if (channel == Channel.SHARD_REPORT || channel == Channel.SHARD_BULK_REPORT) {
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
            loop.execute(this::deliverMessages);
        }
    }

    private void deliverMessages() {
        takeMessages().forEach(message -> message.delivery().run());
        long deadlineMs = clockMs.getAsLong() + REPORT_QUANTUM_MS;
        for (Message report = takeReport();
                report != null;
                report = clockMs.getAsLong() < deadlineMs ? takeReport() : null) {
            report.delivery().run();
        }
        finishDelivery();
    }

    /** Takes all regular messages, and one bulk message. */
    private synchronized List<Message> takeMessages() {
        List<Message> messages = regularMessages;
        regularMessages = new ArrayList<>();

        if (!bulkMessages.isEmpty()) {
            messages.add(bulkMessages.remove());
        }
        messages.forEach(this::releaseCapacity);
        return messages;
    }

    private synchronized @Nullable Message takeReport() {
        Message report = reportMessages.poll();
        if (report != null) {
            releaseCapacity(report);
        }
        return report;
    }

    private void releaseCapacity(Message message) {
        queuedBytesBySender.merge(message.sender(), -message.sizeBytes(), Integer::sum);
    }

    private synchronized void finishDelivery() {
        isDeliveryScheduled = false;
        if (!regularMessages.isEmpty() || !reportMessages.isEmpty() || !bulkMessages.isEmpty()) {
            scheduleDelivery();
        }
    }
}
