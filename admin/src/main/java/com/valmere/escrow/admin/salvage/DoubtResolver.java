package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.store.salvage.Doubts;
import com.valmere.escrow.store.salvage.RequestKey;
import com.valmere.escrow.store.salvage.RequestsInDoubt;
import com.valmere.escrow.store.salvage.SalvageSource;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Adds a store's {@link RequestsInDoubt} to its history, unless one of its logs settles them. Used once. */
final class DoubtResolver {
    private final SalvageClient client;
    private final int store;
    private final List<SalvageSource> logs = new ArrayList<>();
    private final List<StoreCommand> requests = new ArrayList<>();
    private final Set<Identity> settledIdentities = new HashSet<>();

    DoubtResolver(SalvageClient client, int store) {
        this.client = client;
        this.store = store;
    }

    void addLog(SalvageSource log, Doubts doubts) {
        logs.add(log);
        requests.addAll(doubts.requests());
    }

    /** Call it once the events of all logs are salvaged. Returns the requests that the history lacked. */
    List<Identity> salvageRequests() throws IOException {
        List<StoreCommand> distinct = RequestsInDoubt.removeRepetitions(requests.stream());
        List<Identity> salvaged = new ArrayList<>();
        for (int startIndex = 0; startIndex < distinct.size(); ) {
            List<StoreCommand> page = RequestsInDoubt.getPage(distinct, startIndex);
            List<StoreCommand> unsettled = removeSettled(page);
            if (!unsettled.isEmpty()) {
                salvaged.addAll(client.salvagePage(store, RequestsInDoubt.encodePage(store, unsettled))
                        .inDoubtIdentities());
            }
            startIndex += page.size();
        }
        return salvaged;
    }

    /** Call it after {@link #salvageRequests}. Returns false if {@code doubts} has no request, or a log has settled one. */
    boolean hasAcceptedAll(Doubts doubts) {
        return !doubts.requests().isEmpty()
                && doubts.requests().stream()
                        .noneMatch(request -> settledIdentities.contains(
                                RequestKey.of(request).identity()));
    }

    private List<StoreCommand> removeSettled(List<StoreCommand> page) throws IOException {
        Map<RequestKey, StoreCommand> requestByKey = new LinkedHashMap<>();
        page.forEach(request -> requestByKey.put(RequestKey.of(request), request));
        for (SalvageSource log : logs) {
            if (!requestByKey.isEmpty()) {
                for (RequestKey key : log.findSettledRequests(List.copyOf(requestByKey.keySet()))) {
                    requestByKey.remove(key);
                    settledIdentities.add(key.identity());
                }
            }
        }
        return List.copyOf(requestByKey.values());
    }
}
