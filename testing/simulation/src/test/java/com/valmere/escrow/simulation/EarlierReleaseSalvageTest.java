package com.valmere.escrow.simulation;

import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EarlierReleaseSalvageTest extends SalvageFixture {
    /** Release 0.2.0 lacks the endpoint. */
    @Test
    void storeWithoutTheRecordedIdentitiesEndpointIsRestarted() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        client.await(createSale(1));
        List<StoppedLog> lostLogs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        rebuildStore(List.of());
        client.await(createSale(1));
        SimulatedAccess access = new SimulatedAccess(simulator) {
            @Override
            public Response sendRequest(NodeId node, String method, String target, Object body, Duration timeout)
                    throws IOException {
                return target.equals("/v1/recorded-identities")
                        ? new Response(404, Json.MAPPER.valueToTree(Map.of("code", "unknown_path")))
                        : super.sendRequest(node, method, target, body, timeout);
            }
        };

        new Salvage(access, STEP_TIMEOUT, progressLines::add).restartStores(List.of(1), lostLogs);

        client.await(createSale(1));
        assertRecovered(3);
    }
}
