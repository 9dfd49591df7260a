package com.valmere.escrow.transport.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputQueueTest {
    private static final NodeId STORE = NodeId.ofStore(1, 1);

    private final ArrayDeque<Runnable> loopTasks = new ArrayDeque<>();

    private final List<String> deliveries = new ArrayList<>();

    /** Each delivery takes half a quantum. */
    private final InputQueue queue =
            new InputQueue(loopTasks::add, () -> deliveries.size() * InputQueue.REPORT_QUANTUM_MS / 2);

    @Test
    void regularMessagesOvertakeWaitingBulkMessages() {
        List.of("block 1", "block 2", "block 3").forEach(name -> offerMessage(STORE, Channel.ARCHIVE, 1, name));
        loopTasks.remove().run();
        offerMessage(STORE, Channel.SESSION, 1, "report");
        queue.addEvent(STORE, () -> deliveries.add("disconnect"));
        runLoopTasks();

        assertThat(deliveries).containsExactly("block 1", "report", "disconnect", "block 2", "block 3");
    }

    @Test
    void raftMessageOvertakesAFloodOfReports() {
        NodeId hub = NodeId.ofHub(1, 1);
        List.of("batch 1", "batch 2", "batch 3").forEach(name -> offerMessage(hub, Channel.SHARD_REPORT, 1, name));
        loopTasks.remove().run();
        offerMessage(hub, Channel.RAFT, 1, "append");
        runLoopTasks();

        assertThat(deliveries).containsExactly("batch 1", "batch 2", "append", "batch 3");
    }

    @Test
    void probeDoesNotOvertakeWaitingBacklogs() {
        NodeId gateway = NodeId.ofHub(1, 1);
        offerMessage(gateway, Channel.SHARD_BULK_REPORT, 1, "backlog 1");
        offerMessage(gateway, Channel.SHARD_BULK_REPORT, 1, "backlog 2");
        offerMessage(gateway, Channel.SHARD_REPORT, 1, "probe 2");
        runLoopTasks();

        assertThat(deliveries).containsExactly("backlog 1", "backlog 2", "probe 2");
    }

    @Test
    void senderThatFillsItsShareLosesOnlyItsOwnMessages() {
        assertThat(offerMessage(STORE, Channel.SESSION, InputQueue.STORE_CAPACITY_BYTES, "large"))
                .isTrue();
        assertThat(offerMessage(STORE, Channel.SESSION, 1, "dropped")).isFalse();
        offerMessage(NodeId.ofStore(2, 1), Channel.SESSION, 1, "other store");
        runLoopTasks();
        offerMessage(STORE, Channel.SESSION, 1, "later");
        runLoopTasks();

        assertThat(deliveries).containsExactly("large", "other store", "later");
    }

    private boolean offerMessage(NodeId sender, Channel channel, int sizeBytes, String name) {
        return queue.offerMessage(sender, channel, sizeBytes, () -> deliveries.add(name));
    }

    private void runLoopTasks() {
        while (!loopTasks.isEmpty()) {
            loopTasks.remove().run();
        }
    }
}
