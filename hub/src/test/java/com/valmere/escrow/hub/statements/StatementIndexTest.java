package com.valmere.escrow.hub.statements;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.wire.StatementEntry;
import com.valmere.escrow.hub.wire.StatementQuery;
import com.valmere.escrow.hub.wire.TotalsQuery;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An index whose engine outlives the node, as files do, beside an archive that changes. */
class StatementIndexTest {
    private static final long ACCOUNT_KEY = Keys.ofAccount("7");
    private static final long SETTLE_TIME_MS = 10_000;

    private final Simulator simulator = new Simulator(1, 1);
    private final SimulatedHost host = simulator.getHost(NodeId.ofHub(1, 1));
    private final RecordingEngine engine = new RecordingEngine();
    private ArchiveStorage storage;
    private StatementIndex index;
    private boolean isLedgerBusy;

    @BeforeEach
    void startNode() throws IOException {
        NodeContext context = host.start();
        storage = new ArchiveStorage(context);
        index = new StatementIndex(context, storage, engine, () -> isLedgerBusy, () -> false);
        index.start();
    }

    @Test
    void aRestartResumesAfterAnyNumberOfSurvivingBatches() throws IOException {
        appendSales(1, 2);
        appendSales(3);
        appendSales(4, 5);
        List<List<KeyValueStore.Write>> batches = List.copyOf(engine.batches);

        for (int count = 1; count <= batches.size(); count++) {
            host.crash();
            engine.memory.clear();
            batches.subList(0, count).forEach(engine.memory::writeBatch);
            engine.clearCount = 0;
            startNode();

            assertIndexed(1, 2, 3, 4, 5);
            assertThat(engine.clearCount).isZero();
        }
    }

    @Test
    void anOlderArchiveClearsTheIndex() throws IOException {
        appendSales(1);
        SimulatedDisk copy = host.getDisk().copy();
        appendSales(2);

        restartOnDisk(copy);

        assertIndexed(1);
    }

    @Test
    void anotherBranchOfEqualLengthClearsTheIndex() throws IOException {
        appendSales(1, 2);
        SimulatedDisk firstBranch = host.getDisk().copy();
        host.crash();
        host.wipeDisk();
        startNode();
        appendSales(1, 9);
        assertIndexed(1, 9);

        restartOnDisk(firstBranch);

        assertIndexed(1, 2);
    }

    @Test
    void aPruneDeletesRowsAndARestoreFromBeforeItBringsThemBack() throws IOException {
        long[] oldPoints = LongStream.rangeClosed(1, 25_000).toArray();
        appendSales(oldPoints);
        appendSales(25_001);
        SimulatedDisk copy = host.getDisk().copy();

        simulator.await(storage.pruneHistory(1, oldPoints.length));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(readChanges()).containsExactly(25_001);
        List<byte[]> entryKeys = new ArrayList<>();
        engine.scanRange(
                IndexKeys.createTablePrefix(IndexKeys.ENTRIES),
                IndexKeys.createTablePrefix(IndexKeys.TOTALS),
                (key, _) -> entryKeys.add(key));
        assertThat(entryKeys).hasSize(1);
        restartOnDisk(copy);
        assertIndexed(LongStream.rangeClosed(1, 25_001).toArray());
    }

    @Test
    void aReadThatFindsDamageFailsAndRebuildsTheIndex() {
        appendSales(1, 2);
        engine.isDamaged = true;

        assertThatThrownBy(this::readChanges).hasMessageContaining("cannot read its statement index");

        assertIndexed(1, 2);
    }

    @Test
    void indexingWaitsForTheMergesOfAStorm() {
        appendSales(1);
        isLedgerBusy = true;
        appendSales(2);
        assertThat(readChanges()).containsExactly(1);

        isLedgerBusy = false;

        assertIndexed(1, 2);
    }

    private void restartOnDisk(SimulatedDisk disk) throws IOException {
        host.crash();
        host.replaceDisk(disk);
        startNode();
    }

    /** Archives one file with a sale for each element of {@code points}. */
    private void appendSales(long... points) {
        long position = storage.getPosition(1);
        BlockEncoder encoder = new BlockEncoder(1, position);
        for (long earned : points) {
            position++;
            Operation sale = new Operation.Sale(List.of(), ACCOUNT_KEY, earned, 0, null);
            encoder.add(new RecordedOperation(
                    position,
                    position,
                    Mode.CONNECTED,
                    new TillRequest(new Identity("t", position), sale, null, null),
                    null));
        }
        simulator.await(storage.append(encoder.finish(position).markFull()));
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void assertIndexed(long... points) {
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(readChanges()).containsExactly(points);
        TotalsQuery query = TotalsQuery.newBuilder()
                .setStore(1)
                .setBusinessDate("1970-01-01")
                .setLimit(1)
                .build();
        byte[] totals = simulator.await(index.renderTotals(query)).getJson().toByteArray();
        assertThat(Json.MAPPER
                        .readTree(totals)
                        .at("/total/amounts/points_earned")
                        .asLong())
                .isEqualTo(LongStream.of(points).sum());
    }

    private long[] readChanges() {
        StatementQuery query = StatementQuery.newBuilder()
                .setKey(ACCOUNT_KEY)
                .setLimit(Integer.MAX_VALUE)
                .build();
        return simulator.await(index.readStatement(query)).getEntriesList().stream()
                .mapToLong(StatementEntry::getChange)
                .toArray();
    }

    private static final class RecordingEngine implements KeyValueStore {
        final MemoryKeyValueStore memory = new MemoryKeyValueStore();
        final List<List<Write>> batches = new ArrayList<>();
        int clearCount;
        boolean isDamaged;

        @Override
        public byte[] readValue(byte[] key) {
            return memory.readValue(key);
        }

        @Override
        public void scanRange(byte[] firstKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor)
                throws EngineException {
            if (isDamaged) {
                throw new EngineException("block checksum mismatch", new IOException());
            }
            memory.scanRange(firstKey, endKey, visitor);
        }

        @Override
        public void writeBatch(List<Write> writes) {
            batches.add(writes);
            memory.writeBatch(writes);
        }

        @Override
        public void clear() {
            clearCount++;
            isDamaged = false;
            memory.clear();
        }
    }
}
