package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PrunedPendingLineTest {
    @Test
    void anUpgradeLogsEachPendingLineAgainUnderItsOriginalDelivery() throws IOException {
        MachineFixture store = new MachineFixture();
        store.formatVersion = FormatVersion.V3;
        List<PendingLine> lines = List.of(new PendingLine("tea", 40, 0), new PendingLine("rice", 3, 0));
        store.applyOperation(new Operation.Delivery(List.of(), DeliveryReason.TRANSFER, lines, null));
        List<PendingDeliveryLine> expected =
                List.copyOf(store.getState().getPendingDeliveries().getLines());

        store.formatVersion = FormatVersion.V4;
        store.applyCommand(StoreCommand.newBuilder().setUpgrade(true));
        store.applyCommand(StoreCommand.newBuilder().setUpgrade(true));

        List<PendingDeliveryLine> restated = new ArrayList<>();
        store.getState()
                .getLog()
                .createReader()
                .scanRecords(1, store.getState().getLog().getPosition(), record -> {
                    TillRequest request =
                            RequestCodec.decodeRequest(record.getOutcome().getRequest());
                    return restated.addAll(
                            PendingLines.listLines(request.identity(), (Operation.Delivery) request.operation()));
                });
        assertThat(restated).hasSize(2).isEqualTo(expected);
        assertThat(store.getState().getPendingDeliveries().getLines()).isEqualTo(expected);
    }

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
