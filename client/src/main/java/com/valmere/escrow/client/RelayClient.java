package com.valmere.escrow.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import tools.jackson.core.JacksonException;

/** Sends sales, orders and voids to any store through the hubs, and fails over between their nodes. Thread-safe. */
public final class RelayClient {
    /** The code of a {@link StoreException}: no attempt of this call was sent to the store. */
    public static final String STORE_UNREACHABLE = "store_unreachable";

    private final StoreNodes nodes;

    /**
     * @param httpClient stays the caller's to close; for HTTPS it must trust the deployment's {@code ca.pem}
     * @param nodeUrls the base URLs of some hub nodes, nearest first
     * @param token a hub token with the scope {@code orders}
     */
    public RelayClient(HttpClient httpClient, List<URI> nodeUrls, String token, Duration timeout) {
        nodes = new StoreNodes(httpClient, nodeUrls, token, timeout);
    }

    /**
     * Like {@link TillClient#submit(Request)}, for a sale or a void at {@code store}.
     *
     * @throws StoreException also with {@link #STORE_UNREACHABLE}, which says nothing about an earlier call
     */
    public Result submit(int store, Request request) {
        Operation operation = request.operation();
        if (!(operation instanceof Operation.Sale || operation instanceof Operation.VoidSale)) {
            throw new IllegalArgumentException("request.operation must be a Sale or a VoidSale, got " + operation);
        }
        String path = "/v1/stores/" + store + (operation instanceof Operation.Sale ? "/sales" : "/voids");
        return TillClient.decodeResult(
                nodes.sendRequest(path, TillClient.encodeRequest(request), RelayClient::isRejection));
    }

    private static boolean isRejection(HttpResponse<byte[]> response) {
        if (response.statusCode() != 503) {
            return TillClient.WRITE_REJECTION_STATUSES.contains(response.statusCode());
        }
        try {
            return TillClient.createException(response).getCode().equals(STORE_UNREACHABLE);
        } catch (JacksonException e) {
            // The body of a proxy's 503 need not be JSON.
            return false;
        }
    }
}
