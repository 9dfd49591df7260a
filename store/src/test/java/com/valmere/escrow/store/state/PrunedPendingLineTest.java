package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrunedPendingLineTest {
    /** The restart point lacks the line, as it does after release 0.2.0 has pruned the delivery. */
    @Test
    void forkedStoreKeepsAPendingLineThatTheHistoryLacks() throws IOException {
        MachineFixture store = new MachineFixture();
        store.applyAttempt(store.createAttempt(new Operation.Delivery(
                        List.of(), DeliveryReason.of(false, false), List.of(new PendingLine("tea", 40, 0)), null))
                .addUnknownSkus("tea"));
        store.applyCommand(StoreCommand.newBuilder().setSupersede(1));
        assertThat(store.getState().getPendingDeliveries().getLines()).hasSize(1);

        store.applyCommand(StoreCommand.newBuilder()
                .setRestartPoint(RestartPoint.newBuilder()
                        .setTarget(RestartPoint.Target.TARGET_RUNNING_STORE)
                        .setPosition(1_000)
                        .setEpoch(1_000)
                        .addSalvagedLogIds(
                                store.getState().getLog().createReader().readLogId())));

        assertThat(store.getState().getPendingDeliveries().getLines())
                .as("lines after the restart")
                .hasSize(1);
    }
}
