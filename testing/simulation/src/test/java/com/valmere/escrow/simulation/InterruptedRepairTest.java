package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(withExceptions = AssertionError.class)
    void repairFinishesWithoutAHubThatFailsAfterThePause() {
        sellItems(1, 1);
        Salvage interrupted =
                createSalvage(MERGE_STEP, () -> crashNodes(List.of(NodeId.ofHub(3, 1), NodeId.ofHub(3, 2))));

        assertThatCode(() -> interrupted.restartStores(List.of(1), List.of())).doesNotThrowAnyException();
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

    private void crashNodes(List<NodeId> nodes) {
        nodes.forEach(node -> simulator.getHost(node).crash());
    }
}
