package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.store.salvage.Doubts;
import com.valmere.escrow.store.salvage.RequestKey;
import com.valmere.escrow.store.salvage.SalvageEndpoints;
import com.valmere.escrow.store.salvage.SalvageSource;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The log {@code name} of a running store, which each of {@code nodes} serves. */
record RemoteLog(SalvageClient client, List<NodeId> nodes, String name) implements SalvageSource {
    @Override
    public Page readPage(long afterPosition, List<Long> stampPositions) {
        return callLog(
                "GET",
                "?after=" + afterPosition + "&" + SalvageClient.formatStampPositions(stampPositions),
                null,
                Page.class);
    }

    @Override
    public List<String> readSkus(int shard, int firstIndex) {
        return callLog("GET", "/skus?shard=" + shard + "&after=" + firstIndex, null, SalvageEndpoints.SkuPage.class)
                .skus();
    }

    @Override
    public Doubts readDoubts() throws IOException {
        List<StoreCommand> requests = new ArrayList<>();
        Doubts.Page page;
        do {
            page = callLog("GET", "/doubts?after=" + requests.size(), null, Doubts.Page.class);
        } while (requests.addAll(page.decodeRequests()));
        return new Doubts(requests, page.damagedParts());
    }

    @Override
    public List<RequestKey> findSettledRequests(List<RequestKey> requests) {
        return callLog(
                        "POST",
                        "/settled-requests",
                        new SalvageEndpoints.RequestKeys(requests),
                        SalvageEndpoints.RequestKeys.class)
                .requests();
    }

    private <T> T callLog(String method, String suffix, @Nullable Object body, Class<T> type) {
        return client.caller().callNodes(nodes, method, "/internal/logs/" + name + suffix, body, type);
    }
}
