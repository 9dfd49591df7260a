package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.salvage.NodeAccess.Response;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Faults that begin after a repair has stopped the tills. */
class InterruptedRepairTest extends SalvageFixture {
    private static final String MERGE_STEP = "Merging the logs";
    private static final Map<String, ?> FIRST_SALE = Map.of("original", Map.of("till", "t", "sequence", 1));

    @Test
    void storeThatCrashesAfterItsPauseDoesNotStopTheOthers() {
        sellItems(1, 1);
        Salvage interrupted = createSalvage(MERGE_STEP, () -> crashNodes(STORE_NODES));

        assertThatThrownBy(() -> interrupted.restartStores(STORES, List.of())).isInstanceOf(CommandException.class);

        sellItems(2, 1);
        sellItems(3, 1);
        STORE_NODES.forEach(cluster::startNode);
        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);
        assertBalances(3);
    }

    @Test
    void storeThatReturnsAfterTheOthersRestartsInTheSameCommand() {
        sellItems(1, 1);
        Salvage interrupted = new Salvage(new SimulatedAccess(simulator), STEP_TIMEOUT, line -> {
            if (line.startsWith(MERGE_STEP) && !progressLines.contains(line)) {
                crashNodes(STORE_NODES);
            } else if (line.startsWith("Store 1 does not answer")) {
                STORE_NODES.forEach(cluster::startNode);
            }
            progressLines.add(line);
        });

        interrupted.restartStores(STORES, List.of());

        postOperation(1, "/v1/voids", FIRST_SALE);
        assertRecovered(0);
    }

    @Test
    void repairFinishesWithoutAHubThatFailsAfterThePause() {
        sellItems(1, 1);
        Salvage interrupted =
                createSalvage(MERGE_STEP, () -> crashNodes(List.of(NodeId.ofHub(3, 1), NodeId.ofHub(3, 2))));

        assertThatCode(() -> interrupted.restartStores(List.of(1), List.of())).doesNotThrowAnyException();
    }

    /**
     * The hub fails {@code delayMs} after the first request that contains {@code step}, in the salvage of an old copy. A paused hub
     * runs its pending requests once the repair has ended, while the store is partitioned and so could be rebuilt.
     */
    @ParameterizedTest
    @MethodSource("listHubFaults")
    void oldCopyIsSalvagedOnceWithoutOneHub(int hub, boolean isPaused, String step, long delayMs) throws IOException {
        forkStore(() -> sellItems(1, 1), () -> sellItems(1, 10));
        List<NodeId> nodes = List.of(NodeId.ofHub(hub, 1), NodeId.ofHub(hub, 2));
        Runnable fault =
                isPaused ? () -> nodes.forEach(node -> simulator.getHost(node).pause()) : () -> crashNodes(nodes);

        createSalvageWithRequestFault(step, () -> simulator.schedule(delayMs, fault))
                .restartStores(List.of(1), List.of());

        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 100);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        nodes.forEach(isPaused ? node -> simulator.getHost(node).resume() : cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
        cut.heal();
        assertRecovered(111);
    }

    static List<Arguments> listHubFaults() {
        List<Arguments> faults = new ArrayList<>();
        for (String step : List.of("/fence", "resync=merge", "/salvage?", "resync=restart")) {
            for (long delayMs : new long[] {0, 150}) {
                faults.add(Arguments.of(1, false, step, delayMs));
                faults.add(Arguments.of(1, true, step, delayMs));
                faults.add(Arguments.of(2, false, step, delayMs));
            }
        }
        return faults;
    }

    @Test
    void pageThatOnlyTheFailedCoordinatorHasAppendedIsSalvagedOnce() throws IOException {
        forkStore(() -> sellItems(1, 1), () -> sellItems(1, 10));
        List<NodeId> nodes = List.of(NodeId.ofHub(1, 1), NodeId.ofHub(1, 2));

        createSalvageWithRequestFault("/salvage?", () -> {
                    SimulatedNetwork.Cut cut = blockArchives(nodes);
                    simulator.schedule(UPLOAD_TIME_MS, () -> {
                        crashNodes(nodes);
                        cut.heal();
                    });
                })
                .restartStores(List.of(1), List.of());

        assertThat(listArchivedSequences()).containsExactly(1L, 2L);
        nodes.forEach(cluster::startNode);
        assertRecovered(11);
    }

    @Test
    void stepWaitsForAHubThatMayHaveFetchedMoreThanTheOthers() {
        cutStore();
        crashNodes(List.of(NodeId.ofHub(3, 1), NodeId.ofHub(3, 2)));
        simulator.runFor(2 * SETTLE_TIME_MS);
        String target = "/internal/stores/1/rebuild?resync=merge&max_uploaded_position=1000";

        assertThat(simulator
                        .await(simulator.getHost(HUB_NODES.getFirst()).sendPost(target, ""))
                        .status())
                .isEqualTo(503);
    }

    @Test
    void saleThatAnotherBranchVoidedIsNotVoidedAgainAfterAnInterruption() throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = recordAbandonedBranch(() -> postOperation(1, "/v1/voids", FIRST_SALE));
        simulator.runFor(SETTLE_TIME_MS);
        Salvage interrupted = createSalvage("Restarting the stores", () -> {
            throw new CancellationException();
        });
        assertThatThrownBy(() -> interrupted.restartStores(List.of(1), logs)).isInstanceOf(CancellationException.class);

        salvageStore();

        assertThat(client.awaitAnswer(createWrite(1, "/v1/voids", FIRST_SALE))
                        .body()
                        .path("code")
                        .asString())
                .isEqualTo("original_expired");
    }

    @Test
    void saleIsVoidedAfterAnotherBranchThatReversedOnlyItsOwnSaleIsSalvaged() throws IOException {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = recordAbandonedBranch(() -> {
            sellItems(1, 10);
            postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 2)));
            sellItems(1, 100);
        });
        simulator.runFor(SETTLE_TIME_MS);
        salvage.restartStores(List.of(1), logs);

        assertThat(client.awaitAnswer(createWrite(1, "/v1/voids", FIRST_SALE)).status())
                .isEqualTo(201);
        assertRecovered(100);
    }

    @ParameterizedTest
    @CsvSource({"1000000, 409", "1, 201"})
    void voidIsRefusedIfASalvagedSaleSharesAnIdentityWithTheLog(long quantity, int expectedStatus) throws IOException {
        List<StoppedLog> logs = recordAbandonedBranch(() -> sellItems(1, 10));
        simulator.runFor(SETTLE_TIME_MS);
        lastSequence--;
        assertThat(client.awaitAnswer(createSale(quantity)).status()).isEqualTo(expectedStatus);
        salvage.restartStores(List.of(1), logs);

        assertThat(client.awaitAnswer(createWrite(1, "/v1/voids", FIRST_SALE))
                        .body()
                        .path("code")
                        .asString())
                .isEqualTo("original_expired");
    }

    private Salvage createSalvage(String stepPrefix, Runnable fault) {
        return new Salvage(new SimulatedAccess(simulator), STEP_TIMEOUT, line -> {
            if (line.startsWith(stepPrefix)) {
                fault.run();
            }
        });
    }

    /** Runs {@code fault} before the first request whose target contains {@code step}. */
    private Salvage createSalvageWithRequestFault(String step, Runnable fault) {
        SimulatedAccess access = new SimulatedAccess(simulator) {
            private boolean hasRunFault;

            @Override
            public Response sendRequest(NodeId node, String method, String target, Object body, Duration timeout)
                    throws IOException {
                if (!hasRunFault && target.contains(step)) {
                    hasRunFault = true;
                    fault.run();
                }
                return super.sendRequest(node, method, target, body, timeout);
            }
        };
        return new Salvage(access, STEP_TIMEOUT.multipliedBy(3), _ -> {});
    }

    private void crashNodes(List<NodeId> nodes) {
        nodes.forEach(node -> simulator.getHost(node).crash());
    }
}
