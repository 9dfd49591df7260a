package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.LinkConditions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A member's home store voids a sale that earned points, just as a cut begins. */
class PointsReversalTest extends ChainFixture {
    private static final int DOWNLINK_DELAY_MS = 800;

    @Test
    void voidRevokesAGrantThatHasArrived() {
        voidSaleAndCutStore(4 * DOWNLINK_DELAY_MS);

        assertThat(redeemPoints(5_000)).isEqualTo(409);
    }

    @Test
    void voidRevokesAGrantThatIsInFlight() {
        voidSaleAndCutStore(DOWNLINK_DELAY_MS / 2);

        assertThat(redeemPoints(5_000)).isEqualTo(409);
        assertThat(redeemPoints(1_000)).as("the balance from before the sale").isEqualTo(201);
    }

    @Test
    void voidKeepsAGrantThatFollowsItsMerge() {
        earnPoints();
        voidLastSale();
        earnPoints();
        simulator.runFor(SETTLE_TIME_MS);
        cutUplink();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(redeemPoints(5_000)).isEqualTo(201);
    }

    /** Earns 5,000 points, and voids the sale after {@code voidDelayMs}. The hubs do not receive the void. */
    private void voidSaleAndCutStore(long voidDelayMs) {
        delayDownlink();
        earnPoints();
        simulator.runFor(voidDelayMs);
        cutUplink();
        voidLastSale();
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void delayDownlink() {
        simulator
                .getNetwork()
                .setConditions((sender, recipient) -> sender.role() == NodeId.Role.HUB && isStore(recipient, 1)
                        ? LinkConditions.LOCAL.withRoundTripMs(2 * DOWNLINK_DELAY_MS)
                        : LinkConditions.LOCAL);
    }

    private void earnPoints() {
        postOperation(1, "/v1/sales", Map.of("lines", List.of(), "account", ACCOUNT, "earn_points", 5_000));
    }

    private void cutUplink() {
        simulator.getNetwork().addFilter((sender, recipient, _, _) -> !isStore(sender, 1) || isStore(recipient, 1));
    }

    private void voidLastSale() {
        postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", lastSequence)));
    }

    private int redeemPoints(long points) {
        Map<String, ?> sale = Map.of("lines", List.of(), "account", ACCOUNT, "redeem_points", points);
        return client.awaitAnswer(createWrite(1, "/v1/sales", sale)).status();
    }
}
