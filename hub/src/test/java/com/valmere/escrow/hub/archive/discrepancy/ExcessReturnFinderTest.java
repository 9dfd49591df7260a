package com.valmere.escrow.hub.archive.discrepancy;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.wire.ExcessReturn;
import com.valmere.escrow.hub.wire.ExcessReturnQuery;
import com.valmere.escrow.hub.wire.Reversal;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.Simulator;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Returns of sales that never existed take bounded memory, and hide no other store's discrepancy. */
class ExcessReturnFinderTest {
    private static final int RETURN_COUNT = 20_000;

    private final Simulator simulator = new Simulator(1, 1);
    private ExcessReturnFinder finder;

    @BeforeEach
    void createFinder() throws IOException {
        NodeContext context = simulator.getHost(NodeId.ofHub(1, 1)).start();
        finder = new ExcessReturnFinder(context, new ArchiveStorage(context));
    }

    @Test
    void aStoreDisplacesOnlyItsOwnOldestExcessReturns() {
        finder.addReversals(List.of(createReturn(2, 0, 0)));
        finder.addReversals(IntStream.rangeClosed(1, RETURN_COUNT)
                .mapToObj(i -> createReturn(3, i, i))
                .toList());

        List<ExcessReturn> listed = listExcessReturns();

        assertThat(listed).hasSizeLessThan(RETURN_COUNT / 2);
        assertThat(listed.getFirst().getIncompleteStore()).isEqualTo(3);
        assertThat(listed.stream().flatMap(excess -> excess.getReversalsList().stream()))
                .contains(createReturn(2, 0, 0), createReturn(3, RETURN_COUNT, RETURN_COUNT));
    }

    @Test
    void theReversalsOfOneSaleAreBounded() {
        finder.addReversals(IntStream.range(0, RETURN_COUNT)
                .mapToObj(i -> createReturn(3, i, 0))
                .toList());

        assertThat(listExcessReturns())
                .satisfiesExactly(
                        marker -> assertThat(marker.getIncompleteStore()).isEqualTo(3),
                        excess -> assertThat(excess.getReversalsCount()).isBetween(200, 300));
    }

    private List<ExcessReturn> listExcessReturns() {
        return simulator.await(finder.listExcessReturns(
                ExcessReturnQuery.newBuilder().setLimit(2 * RETURN_COUNT).build()));
    }

    private static Reversal createReturn(int store, long sequence, long originalSequence) {
        return Reversal.newBuilder()
                .setStore(store)
                .setTill("t")
                .setSequence(sequence)
                .setOriginalStore(1)
                .setOriginalTill("t")
                .setOriginalSequence(originalSequence)
                .addItemKeys(0)
                .addQuantities(1)
                .build();
    }
}
