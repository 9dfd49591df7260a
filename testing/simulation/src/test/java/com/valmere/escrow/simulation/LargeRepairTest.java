package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A repair completes although its data exceeds one command or one reply. */
class LargeRepairTest extends SalvageFixture {
    private static final int CONCURRENT_REQUEST_COUNT = 100;

    @Test
    void salvageRunsMoreQueuedChargesThanOneCommandHolds() {
        int chargeCount = 5_500;
        String text = "\u4ed5".repeat(256);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        sendRequests(
                chargeCount,
                _ -> createWrite(
                        1,
                        "/v1/supplier-charges",
                        Map.of("supplier", text, "reference", text, "business_date", text, "amount", 5)));
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        salvageStore();

        simulator.runUntil(() -> supplierRequestCount >= chargeCount);
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        assertBalances(1);
        assertThat(supplierRequestCount).isEqualTo(chargeCount);
    }

    /** Returns the statuses. */
    private List<Integer> sendRequests(int requestCount, IntFunction<Request> requestFactory) {
        List<Integer> statuses = new ArrayList<>();
        while (statuses.size() < requestCount) {
            int endIndex = Math.min(requestCount, statuses.size() + CONCURRENT_REQUEST_COUNT);
            IntStream.range(statuses.size(), endIndex)
                    .mapToObj(requestFactory)
                    .forEach(request -> client.send(request, answer -> statuses.add(answer.status())));
            simulator.runUntil(() -> statuses.size() == endIndex);
        }
        return statuses;
    }
}
