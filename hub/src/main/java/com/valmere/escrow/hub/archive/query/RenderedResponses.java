package com.valmere.escrow.hub.archive.query;

import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.hub.wire.RenderedResponse;
import com.valmere.escrow.runtime.http.HttpResponse;
import java.util.Map;

/** Carries a JSON response from the node that has the data to the node that got the request. */
public final class RenderedResponses {
    private RenderedResponses() {}

    public static RenderedResponse fromHttp(HttpResponse response) {
        return RenderedResponse.newBuilder()
                .setStatus(response.status())
                .setJson(UnsafeByteOperations.unsafeWrap(response.body()))
                .build();
    }

    public static HttpResponse toHttp(RenderedResponse rendered) {
        String contentType = rendered.getStatus() == 200 ? HttpResponse.JSON : HttpResponse.PROBLEM_JSON;
        return new HttpResponse(
                rendered.getStatus(), contentType, rendered.getJson().toByteArray(), Map.of());
    }
}
