package com.valmere.escrow.hub.archive.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.protocol.Fulfillment;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.OpenOrder;
import com.valmere.escrow.protocol.wire.UnitOrigin;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block that a search must skip has columns that cannot be decoded. */
class HistorySearchTest {
    private static final List<Line> LINES = List.of(new Line(7, 5, Line.NO_PRICE));

    private final Simulator simulator = new Simulator(1, 1);
    private ArchiveStorage storage;
    private long position;

    @BeforeEach
    void createStorage() throws IOException {
        storage = new ArchiveStorage(simulator.getHost(NodeId.ofHub(1, 1)).start());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void findsAVoidAndAnOperationWithOrWithoutIndexes(boolean hasIndex) throws IOException {
        RecordedOperation order = createOrder(5, null);
        RecordedOperation orderVoid = createVoid(order);
        appendBlock(hasIndex, createOrder(9, null), order, orderVoid, createOrder(2, null));
        HistorySearch search =
                new HistorySearch(storage, List.of(order.request().identity()));
        List<RecordedOperation> found = new ArrayList<>();

        search.scanOperations(listExtents(), found::add);
        search.scanVoids(listExtents(), found::add);

        assertThat(found).map(RecordedOperation::request).containsExactly(order.request(), orderVoid.request());
    }

    @Test
    void decodesNoBlockWithoutTheOperationOrItsVoid() throws IOException {
        RecordedOperation order = createOrder(1, null);
        appendUndecodableBlock(order, createVoid(order), createOrder(1_000, null));
        HistorySearch search = new HistorySearch(storage, List.of(new Identity("web", 500)));
        List<RecordedOperation> found = new ArrayList<>();

        search.scanOperations(listExtents(), found::add);
        search.scanVoids(listExtents(), found::add);

        assertThat(found).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOpenOrderKeepsTheOriginOfItsFirstVersion(boolean hasIndex) throws IOException {
        RecordedOperation first = createOrder(1, null);
        RecordedOperation second = createOrder(2, first);
        appendBlock(hasIndex, first);
        appendBlock(hasIndex, createVoid(first), second, createVoid(second));
        appendBlock(hasIndex, createOrder(3, second));

        assertThat(ArchivedOrders.listOpenOrders(storage, listExtents()))
                .singleElement()
                .satisfies(order -> {
                    assertThat(order.getSequence()).isEqualTo(3);
                    assertThat(order.getKeptUnitsList())
                            .map(UnitOrigin::getPosition)
                            .containsExactly(1L);
                });
    }

    @Test
    void decodesNoBlockWhoseOrdersAreClosed() throws IOException {
        appendBlock(true, createOrder(1, null));
        RecordedOperation closed = createOrder(2, null);
        appendUndecodableBlock(closed);
        appendUndecodableBlock(createVoid(closed));

        assertThat(ArchivedOrders.listOpenOrders(storage, listExtents()))
                .map(OpenOrder::getSequence)
                .containsExactly(1L);
    }

    private List<Extent> listExtents() {
        return storage.getExtents(1, 0, Long.MAX_VALUE);
    }

    private void appendBlock(boolean hasIndex, RecordedOperation... operations) {
        Block block = encodeBlock(operations);
        simulator.await(storage.append(
                hasIndex
                        ? block
                        : block.withHeader(block.getHeader().toBuilder().clearIndex())));
    }

    /** The body has the identities of {@code operations}, but too many lines. */
    private void appendUndecodableBlock(RecordedOperation... operations) {
        long afterPosition = position;
        BlockHeader header = encodeBlock(operations).getHeader();
        position = afterPosition;
        Operation oversized = new Operation.Delivery(Collections.nCopies(Limits.MAX_LINE_COUNT + 1, LINES.getFirst()));
        Block body = encodeBlock(Arrays.stream(operations)
                .map(recorded -> createOperation(recorded.request().identity(), oversized, null))
                .toArray(RecordedOperation[]::new));
        Block block = body.withHeader(header.toBuilder());
        assertThatThrownBy(() -> new BlockDecoder(block).readNext()).isInstanceOf(MalformedBlockException.class);
        simulator.await(storage.append(block));
    }

    private Block encodeBlock(RecordedOperation... operations) {
        BlockEncoder encoder = new BlockEncoder(1, position);
        for (RecordedOperation recorded : operations) {
            encoder.add(recorded.withPosition(++position));
        }
        return encoder.finish(position).markFull();
    }

    private static RecordedOperation createOrder(long sequence, RecordedOperation replaced) {
        Fulfillment fulfillment = new Fulfillment(
                true, true, replaced == null ? null : replaced.request().identity());
        return createOperation(
                new Identity("web", sequence), new Operation.Sale(LINES, 0, 0, 0, List.of(), false, fulfillment), null);
    }

    private static RecordedOperation createVoid(RecordedOperation order) {
        Identity original = order.request().identity();
        return createOperation(
                Identity.ofHash(Identity.REPLACEMENT_TILL, original.computeHash()),
                new Operation.VoidSale(original),
                (Operation.Sale) order.request().operation());
    }

    private static RecordedOperation createOperation(Identity identity, Operation operation, Operation.Sale voided) {
        return new RecordedOperation(0, 0, Mode.CONNECTED, new TillRequest(identity, operation, null, null), voided);
    }
}
