package com.valmere.escrow.store;

import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.json.OperationWriter;
import com.valmere.escrow.protocol.wire.Divergence;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.state.StoreStateMachine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Lists the accepted operations in the {@link Divergence} of an old copy, so that an operator can book them again. */
record UnmergedOperationsEndpoint(int store, Replica<?> replica, StoreStateMachine stateMachine) {
    private static final int POSITIONS_PER_PAGE = 100;

    void registerRoutes(Routes routes) {
        routes.add(
                "GET",
                "/v1/unmerged-operations",
                Routes.Access.TILL,
                // A lagging follower would answer with an empty list, after which the operator discards the log.
                request -> replica.awaitReadBarrier().thenApply(_ -> listOperations(request)));
    }

    private HttpResponse listOperations(HttpRequest request) {
        if (!stateMachine.hasState()) {
            throw new UnavailableException("this node is restoring its state");
        }
        StoreState state = stateMachine.getState();
        Divergence range = state.getDivergence();
        long after = Math.clamp(
                request.getIntegerParameter("after", 0, Long.MAX_VALUE, 0),
                range.getAfterPosition(),
                range.getLastPosition());
        long last = Math.min(after + POSITIONS_PER_PAGE, range.getLastPosition());
        List<RecordedOperation> operations = after == last ? List.of() : readOperations(after, last);
        OperationWriter writer = new OperationWriter(state.getCatalog()::getSku);
        byte[] body = OperationWriter.encodeObject(json -> {
            json.writeArrayPropertyStart("operations");
            for (RecordedOperation operation : operations) {
                json.writeStartObject();
                writer.writeRecordedFields(json, store, operation);
                json.writeEndObject();
            }
            json.writeEndArray();
            if (last < range.getLastPosition()) {
                json.writeNumberProperty("next", last);
            } else {
                json.writeNullProperty("next");
            }
        });
        return new HttpResponse(200, HttpResponse.JSON, body, Map.of());
    }

    private List<RecordedOperation> readOperations(long afterPosition, long lastPosition) {
        LogHistory history = new LogHistory(stateMachine);
        List<RecordedOperation> operations = new ArrayList<>();
        try {
            history.readOperations(afterPosition, Math.min(lastPosition, history.getLastPosition()), operations::add);
        } catch (IOException e) {
            throw new UnavailableException("this node cannot read its event log: " + e.getMessage());
        }
        return operations;
    }
}
