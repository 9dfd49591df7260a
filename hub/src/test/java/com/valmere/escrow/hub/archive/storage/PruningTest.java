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
import com.valmere.escrow.protocol.block.BlockMerger;
import com.valmere.escrow.protocol.block.IdentitySet;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    void prunedBlockKeepsHashesOfItsLatestRequests() throws IOException {
        ArchiveStorage storage = new ArchiveStorage(host.start());
        long sequence = 0;
        for (int blockIndex = 0; blockIndex < 5; blockIndex++) {
            BlockEncoder encoder = new BlockEncoder(1, storage.getPosition(1));
            addRequest(encoder, createWriteOff(0, blockIndex + 1));
            while (!encoder.isFull()) {
                addRequest(encoder, createWriteOff(++sequence, 1));
            }
            simulator.await(storage.append(encoder.finish(encoder.getLastPosition())));
            simulator.await(storage.pruneHistory(1, storage.getPosition(1)));
        }

        List<BlockHeader> headers = storage.readHeaders(storage.getExtents(1, 0, Long.MAX_VALUE));
        assertThat(headers).singleElement().matches(BlockHeader::getIsPruned);
        assertThat(headers.getFirst().getSerializedSize()).isLessThan(PrunedRequests.MAX_HASHES_SIZE_BYTES);
        PrunedRequests pruned = new PrunedRequests(headers.getFirst());
        assertThat(LongStream.rangeClosed(1, sequence)).allMatch(used -> pruned.mayContain(createWriteOff(used, 1)));
        assertThat(LongStream.rangeClosed(1, 5)).allMatch(quantity -> pruned.mayContain(createWriteOff(0, quantity)));
        assertThat(pruned.mayContain(createWriteOff(sequence - 90_000, 2))).isFalse();
    }

    /** The identities exceed {@link Block#MAX_SIZE_BYTES} in total. */
    @Test
    void unmatchedVoidsAreRetainedByRepeatedPrunes() throws IOException {
        ArchiveStorage storage = new ArchiveStorage(host.start());
        List<Identity> expectedIdentities = new ArrayList<>();
        while (storage.getPosition(1) < TILL_COUNT) {
            BlockEncoder encoder = new BlockEncoder(1, storage.getPosition(1));
            while (!encoder.isFull()) {
                expectedIdentities.add(createIdentity(encoder.getLastPosition() + 1));
                addVoid(encoder, expectedIdentities.getLast());
            }
            simulator.await(storage.append(encoder.finish(encoder.getLastPosition())));
        }

        simulator.await(storage.pruneHistory(1, storage.getPosition(1)));
        host.losePower();
        storage = new ArchiveStorage(host.start());
        simulator.await(storage.pruneHistory(1, storage.getPosition(1)));

        List<Identity> identities = new ArrayList<>();
        for (Extent extent : storage.getExtents(1, 0, Long.MAX_VALUE)) {
            assertThat(storage.readHeader(extent).getIsPruned()).isTrue();
            identities.addAll(readVoidedIdentities(storage, extent));
        }
        assertThat(identities).isEqualTo(expectedIdentities);
    }

    @Test
    void prunedVoidIsDroppedOnceItsOriginalIsPruned() throws IOException {
        ArchiveStorage storage = new ArchiveStorage(host.start());
        BlockEncoder voids = new BlockEncoder(1, 0);
        addVoid(voids, new Identity("t", 1));
        addVoid(voids, new Identity("t", 2));
        simulator.await(storage.append(voids.finish(2).markFull()));
        simulator.await(storage.pruneHistory(1, 2));
        BlockEncoder writeOffs = new BlockEncoder(1, 2);
        addRequest(writeOffs, createWriteOff(1, 1));
        simulator.await(storage.append(writeOffs.finish(3).markFull()));

        simulator.await(storage.pruneHistory(1, 3));

        Extent extent = storage.getExtents(1, 0, 3).getFirst();
        assertThat(readVoidedIdentities(storage, extent)).containsExactly(new Identity("t", 2));
        Block suffix =
                BlockMerger.merge(List.of(storage.readBlock(extent)), 1, 3).getFirst();
        assertThat(suffix.getHeader().getPrunedVoidsCount()).isOne();
    }

    @Test
    void suffixOfAPrunedBlockKeepsItsRequestHashes() throws IOException {
        ArchiveStorage storage = new ArchiveStorage(host.start());
        BlockEncoder encoder = new BlockEncoder(1, 0);
        addRequest(encoder, createWriteOff(1, 1));
        addRequest(encoder, createWriteOff(2, 1));
        simulator.await(storage.append(encoder.finish(2).markFull()));
        simulator.await(storage.pruneHistory(1, 2));
        Block pruned = storage.readBlock(storage.getExtents(1, 0, 2).getFirst());

        Block suffix = BlockMerger.merge(List.of(pruned), 1, 2).getFirst();

        PrunedRequests requests = new PrunedRequests(suffix.getHeader());
        assertThat(requests.mayContain(createWriteOff(2, 1))).isTrue();
        assertThat(requests.mayContain(createWriteOff(2, 2))).isFalse();

        ArchiveStorage lagging =
                new ArchiveStorage(simulator.getHost(NodeId.ofHub(2, 1)).start());
        BlockEncoder prefix = new BlockEncoder(1, 0);
        addRequest(prefix, createWriteOff(1, 1));
        simulator.await(lagging.append(prefix.finish(1).markFull()));
        simulator.await(lagging.append(suffix));
        simulator.await(lagging.pruneHistory(1, 2));

        assertThat(lagging.getExtents(1, 0, 2)).hasSize(1);
        PrunedRequests merged = new PrunedRequests(
                lagging.readHeader(lagging.getExtents(1, 0, 2).getFirst()));
        assertThat(LongStream.of(1, 2))
                .allMatch(sequence -> merged.mayContain(createWriteOff(sequence, 1)))
                .noneMatch(sequence -> merged.mayContain(createWriteOff(sequence, 2)));
    }

    /** Release 0.2.0 writes such a block. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void reuseOfAnIdentityThatWasPrunedWithoutHashesIsDetected() throws IOException {
        BlockEncoder encoder = new BlockEncoder(1, 0);
        addRequest(encoder, createWriteOff(1, 1));
        BlockHeader header = encoder.finish(1).getHeader();
        IdentitySet identities = new IdentitySet();
        identities.addHeader(header);

        Block pruned = BlockEncoder.createPrunedBlock(0, 1, List.of(header), identities);

        assertThat(new PrunedRequests(pruned.getHeader()).mayContain(createWriteOff(1, 2)))
                .isFalse();
    }

    private static void addRequest(BlockEncoder encoder, TillRequest request) {
        encoder.add(new RecordedOperation(encoder.getLastPosition() + 1, 1, Mode.CONNECTED, request, null));
    }

    private static List<Identity> readVoidedIdentities(ArchiveStorage storage, Extent extent) throws IOException {
        return ArchivedIdentities.readUnmatchedVoids(storage, extent).stream()
                .map(sale -> new Identity(sale.getTill(), sale.getSequence()))
                .toList();
    }

    private static void addVoid(BlockEncoder encoder, Identity original) {
        Identity identity = new Identity("office", encoder.getLastPosition() + 1);
        addRequest(encoder, new TillRequest(identity, new Operation.VoidSale(original), null, null));
    }

    private static TillRequest createWriteOff(long sequence, long quantity) {
        Operation writeOff = new Operation.WriteOff(List.of(new Line(0, quantity, Line.NO_PRICE)), false);
        return new TillRequest(new Identity("t", sequence), writeOff, null, null);
    }

    private static Identity createIdentity(long position) {
        return new Identity("%064x".formatted(position), position);
    }
}
