package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.LinkConditions;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Base64;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Store 1 recovers from a cut on a link of 32 or 64 kbit/s, whose queue all its connections share. */
class NarrowLinkTest extends ChainFixture {
    /** The headers of a frame and a TLS record. */
    private static final int MESSAGE_OVERHEAD_BYTES = 28;

    private static final int STOCKED_ITEM_COUNT = 800;
    private static final int SOLD_OUT_ITEM_COUNT = 100;

    private final RandomGenerator random = simulator.createRandom();
    private final Map<NodeId.Role, Long> drainTimesUsBySenderRole = new EnumMap<>(NodeId.Role.class);

    @Test
    void anIdleStoreUploadsItsHistoryInOneEpochAt32Kbit() {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 1));
        for (int sale = 0; sale < 800; sale++) {
            byte[] reference = new byte[192];
            random.nextBytes(reference);
            postOperation(
                    1,
                    "/v1/sales",
                    Map.of(
                            "lines",
                            createLines(1),
                            "reference",
                            Base64.getEncoder().encodeToString(reference)));
        }
        simulator.runFor(SETTLE_TIME_MS);
        shareLink(32, 40);
        cut.heal();

        assertThat(recordModes(90, () -> {})).containsExactly("partitioned", "recovery", "connected");
    }

    @Test
    void aBusyStoreIsConnectedWithin60SecondsAt64Kbit() {
        List<String> modes = recoverBusyStore(64);

        assertThat(modes).containsOnlyOnce("connected").endsWith("connected");
    }

    /** Copies of directives and of reports must not keep the link's queue above a lease. */
    @Test
    void aBusyStoreKeepsItsLeaseAfterItsThirdEpochAt32Kbit() {
        List<String> modes = recoverBusyStore(32);

        assertThat(modes).filteredOn("partitioned"::equals).hasSizeLessThanOrEqualTo(3);
        assertThat(modes.getLast()).isNotEqualTo("partitioned");
    }

    /** The directives and replies of a new epoch queue for longer than a lease, and the renewals wait behind them. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aBusyStoreRecoversInOneEpochAt32Kbit() {
        assertThat(recoverBusyStore(32).stream().filter("recovery"::equals)).hasSize(1);
    }

    /** Returns the modes of the first 60 s after the heal, with a backlog of 10,000 sales and 30 more a second. */
    private List<String> recoverBusyStore(int rateKbit) {
        List<?> products = IntStream.range(0, STOCKED_ITEM_COUNT + SOLD_OUT_ITEM_COUNT)
                .mapToObj(index -> Map.of("sku", "item-" + index, "name", "item", "unit", "each", "stock", 0))
                .toList();
        callHub("POST", "/v1/imports/products", Map.of("rows", products));
        simulator.runFor(5_000);
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, 1));
        simulator.runFor(SETTLE_TIME_MS);
        List<?> deliveredLines = IntStream.range(0, STOCKED_ITEM_COUNT)
                .mapToObj(index -> Map.of("sku", "item-" + index, "quantity", 500))
                .toList();
        postOperation(1, "/v1/deliveries", Map.of("lines", deliveredLines));
        for (int sale = 0; sale < 10_000; sale++) {
            sendSale(0, STOCKED_ITEM_COUNT, 8);
            simulator.runFor(1);
        }
        simulator.runFor(2_000);
        shareLink(rateKbit, 300);
        cut.heal();

        return recordModes(60, () -> {
            for (int sale = 0; sale < 3; sale++) {
                boolean isShort = random.nextInt(10) == 0;
                simulator.schedule(
                        random.nextInt(100),
                        () -> sendSale(
                                isShort ? STOCKED_ITEM_COUNT : 0,
                                isShort ? SOLD_OUT_ITEM_COUNT : STOCKED_ITEM_COUNT,
                                1));
            }
        });
    }

    private void sendSale(int firstItem, int itemCount, int lineCount) {
        List<?> lines = random.ints(firstItem, firstItem + itemCount)
                .distinct()
                .limit(lineCount)
                .mapToObj(index -> Map.of("sku", "item-" + index, "quantity", 1))
                .toList();
        client.send(
                createWrite(1, "/v1/sales", Map.of("lines", lines, "goods_in_hand", random.nextBoolean())), _ -> {});
    }

    /** Returns the successive modes of store 1, and runs {@code workload} every 100 ms. */
    private List<String> recordModes(int durationSeconds, Runnable workload) {
        List<String> modes = new ArrayList<>();
        long endTimeMs = simulator.getTimeMs() + 1_000L * durationSeconds;
        while (simulator.getTimeMs() < endTimeMs) {
            workload.run();
            String mode = client.await(ApiClient.Request.ofGet(ApiClient.getStoreNodes(1), "/v1/status"))
                    .required("mode")
                    .asString();
            if (modes.isEmpty() || !modes.getLast().equals(mode)) {
                modes.add(mode);
            }
            simulator.runFor(100);
        }
        return modes;
    }

    /** Delays each message between store 1 and the hubs by one first-in, first-out queue for each direction. */
    private void shareLink(int rateKbit, int roundTripMs) {
        simulator.getNetwork().addFilter((sender, recipient, _, payload) -> {
            if (crossesLink(sender, recipient)) {
                long durationUs = (payload.size() + MESSAGE_OVERHEAD_BYTES) * 8_000L / rateKbit;
                drainTimesUsBySenderRole.put(sender.role(), getDrainTimeUs(sender) + durationUs);
            }
            return true;
        });
        simulator
                .getNetwork()
                .setConditions((sender, recipient) -> crossesLink(sender, recipient)
                        ? LinkConditions.LOCAL.withRoundTripMs(
                                roundTripMs + 2 * (getDrainTimeUs(sender) / 1_000 - simulator.getTimeMs()))
                        : SimulatedCluster.getDefaultConditions(sender, recipient));
    }

    private long getDrainTimeUs(NodeId sender) {
        return Math.max(1_000 * simulator.getTimeMs(), drainTimesUsBySenderRole.getOrDefault(sender.role(), 0L));
    }

    private static boolean crossesLink(NodeId sender, NodeId recipient) {
        return isStore(sender, 1) != isStore(recipient, 1);
    }
}
