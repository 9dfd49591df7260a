package com.valmere.escrow.hub.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnmatchedVoidsTest {
    private final Simulator simulator = new Simulator(1, 1);

    @ParameterizedTest
    @ValueSource(ints = {-30, 0, 30})
    void listsVoidsAboveTheHighestSequenceRegardlessOfTheirTimes(int blockIntervalDays) throws IOException {
        ArchiveStorage storage =
                new ArchiveStorage(simulator.getHost(NodeId.ofHub(1, 1)).start());
        for (int position = 1; position <= 3; position++) {
            Operation voidSale = new Operation.VoidSale(new Identity("t", position));
            TillRequest request = new TillRequest(new Identity("office", position), voidSale, null, null);
            long timeMs =
                    Duration.ofDays(100 + (long) position * blockIntervalDays).toMillis();
            BlockEncoder encoder = new BlockEncoder(1, position - 1);
            encoder.add(new RecordedOperation(position, timeMs, Mode.CONNECTED, request, null));
            simulator.await(storage.append(encoder.finish(position)));
        }
        RestartPoint.Builder restartPoint = RestartPoint.newBuilder();
        restartPoint.addTillsBuilder().setTill("t").setMaxSequence(1);

        UnmatchedVoids.addToRestartPoint(restartPoint, storage, storage.getExtents(1, 0, 3));

        assertThat(restartPoint.getVoidedIdentitiesList())
                .map(voided -> new Identity(voided.getTill(), voided.getSequence()))
                .containsExactlyInAnyOrder(new Identity("t", 2), new Identity("t", 3));
    }
}
