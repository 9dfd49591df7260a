package com.valmere.escrow.hub.archive.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.block.IdentitySet;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PruningTest {
    private static final int TILL_COUNT = 190_000;

    private final Simulator simulator = new Simulator(1, 1);
    private final SimulatedHost host = simulator.getHost(NodeId.ofHub(1, 1));

    @Test
    void historyOfManyTillNamesCanBePruned() throws IOException {
        ArchiveStorage storage = new ArchiveStorage(host.start());
        Operation sale = new Operation.Sale(List.of(new Line(0, 1, Line.NO_PRICE)), Operation.NO_ACCOUNT, 0, 0, null);
        while (storage.getPosition(1) < TILL_COUNT) {
            BlockEncoder encoder = new BlockEncoder(1, storage.getPosition(1));
            for (long position = storage.getPosition(1) + 1; !encoder.isFull(); position++) {
                TillRequest request = new TillRequest(createIdentity(position), sale, null, null);
                encoder.add(new RecordedOperation(position, position, Mode.CONNECTED, request, null));
            }
            simulator.await(storage.append(encoder.finish(encoder.getLastPosition())));
        }
        long lastPosition = storage.getPosition(1);

        simulator.await(storage.pruneHistory(1, lastPosition / 2));
        host.losePower();
        storage = new ArchiveStorage(host.start());
        simulator.await(storage.pruneHistory(1, lastPosition));

        List<Extent> extents = storage.getExtents(1, 0, lastPosition);
        assertThat(storage.readHeaders(extents)).allMatch(header -> header.getIsPruned());
        assertThat(Block.listHighestSequences(storage.readHeaders(extents))).hasSize((int) lastPosition);
        IdentitySet identities = ArchivedIdentities.readIdentities(storage, extents);
        assertThat(LongStream.rangeClosed(1, lastPosition))
                .allMatch(position -> identities.mayContain(createIdentity(position)));
    }

    private static Identity createIdentity(long position) {
        return new Identity("%064x".formatted(position), position);
    }
}
