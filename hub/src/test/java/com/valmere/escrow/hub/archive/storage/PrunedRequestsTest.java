package com.valmere.escrow.hub.archive.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.IdentitySet;
import com.valmere.escrow.protocol.wire.BlockHeader;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PrunedRequestsTest {
    private static final int PICKUP_COUNT = 200_000;

    @Test
    void manyPrunedPickupsDoNotMakeALaterOneIncomparable() throws IOException {
        IdentitySet identities = new IdentitySet();
        for (TillRequest pickupVoid : createVoids(0, PICKUP_COUNT)) {
            identities.addIdentity(((Operation.VoidSale) pickupVoid.operation()).original());
            identities.addIdentity(pickupVoid.identity());
        }
        List<PrunedRequests> blocks = List.of(new PrunedRequests(BlockHeader.newBuilder()
                .setPrunedIdentities(identities.toByteString())
                .build()));

        assertThat(createVoids(0, 1_000)).allMatch(request -> PrunedRequests.mayContain(blocks, request));
        assertThat(createVoids(PICKUP_COUNT, 1_000)).noneMatch(request -> PrunedRequests.mayContain(blocks, request));
    }

    private static List<TillRequest> createVoids(long afterSequence, int voidCount) {
        return LongStream.rangeClosed(afterSequence + 1, afterSequence + voidCount)
                .mapToObj(sequence -> new Identity("web", sequence))
                .map(order -> new TillRequest(
                        Identity.ofHash(Identity.REPLACEMENT_TILL, order.computeHash()),
                        new Operation.VoidSale(order),
                        null,
                        null))
                .toList();
    }
}
