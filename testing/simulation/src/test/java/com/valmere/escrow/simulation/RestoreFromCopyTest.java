package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open bugs of restores from copies of the hubs' disks. The supplier cannot deduplicate. */
class RestoreFromCopyTest extends RestoreFixture {
    @Override
    long getDeduplicationWindowMs() {
        return 0;
    }

    @Override
    boolean hasRepository() {
        return false;
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void logWithAnItemThatNoNodeKnowsIsSalvaged() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        createTea();
        postTea(1, "/v1/deliveries", 7);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        restoreBackups(cluster.getNodeIds(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThatCode(() -> salvage.restartStores(STORES, logs)).doesNotThrowAnyException();

        simulator.runFor(SETTLE_TIME_MS);
        assertThat(getTeaOnHand()).isEqualTo(7);
    }

    /** No disk has the first request, so the retry cannot be told from a new charge. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void chargeRetriedAfterARollbackAndARestoreFromACopyRunsOnce() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        Request charge = createCharge(10);
        client.await(charge);
        simulator.runFor(SETTLE_TIME_MS);
        restoreBackups(cluster.getNodeIds(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
        salvage.restartStores(STORES, List.of());

        client.awaitAnswer(charge);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isOne();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void auditReportsTheLostSalvageOfARetiredStore() throws IOException {
        cutStore();
        sellItems(1, 5);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        salvage.rebuildStores(List.of(1), List.of());
        simulator.runFor(SETTLE_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        salvage.rebuildStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);

        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);

        long soldCount = callHub("GET", "/v1/items/apple", null).get("sold").asLong();
        assertThat(soldCount)
                .satisfiesAnyOf(
                        count -> assertThat(count).isEqualTo(5),
                        _ -> assertThat(runAudit(""))
                                .anySatisfy(hub -> assertThat(hub.get("error").isNull()
                                                && hub.get("differences").isEmpty())
                                        .as("the audit passes: %s", hub)
                                        .isFalse()));
    }
}
