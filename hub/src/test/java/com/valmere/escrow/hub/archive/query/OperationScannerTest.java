package com.valmere.escrow.hub.archive.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperationScannerTest {
    private final Simulator simulator = new Simulator(1, 1);
    private final SimulatedHost host = simulator.getHost(NodeId.ofHub(1, 1));

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void listsABlockByItsLatestTimeAtAnyPosition(int latestTimePosition) throws IOException {
        ArchiveStorage storage = new ArchiveStorage(host.start());
        BlockEncoder encoder = new BlockEncoder(1, 0);
        for (int position = 1; position <= 3; position++) {
            Operation voidSale = new Operation.VoidSale(new Identity("t", position));
            TillRequest request = new TillRequest(new Identity("office", position), voidSale, null, null);
            long timeMs = position == latestTimePosition ? 5_000 : 1_000;
            encoder.add(new RecordedOperation(position, timeMs, Mode.CONNECTED, request, null));
        }
        simulator.await(storage.append(encoder.finish(3)));
        List<Extent> extents = storage.getExtents(1, 0, 3);
        OperationScanner scanner = new OperationScanner(storage);

        assertThat(scanner.listExtentsSince(extents, 5_000)).hasSize(1);
        assertThat(scanner.listExtentsSince(extents, 5_001)).isEmpty();
    }
}
