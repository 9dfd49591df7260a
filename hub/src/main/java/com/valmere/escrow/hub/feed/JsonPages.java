package com.valmere.escrow.hub.feed;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import java.util.List;

/** Joins the JSON that several nodes have rendered into one page, without parsing it. */
final class JsonPages {
    private static final ByteString SEPARATOR = ByteString.copyFromUtf8(",");

    private JsonPages() {}

    /** Returns an object with the array {@code arrayName} and the fields of {@code progress}. Each of {@code parts} has comma-separated elements. */
    static HttpResponse createResponse(String arrayName, List<ByteString> parts, Object progress) {
        ByteString elements = parts.stream()
                .filter(part -> !part.isEmpty())
                .reduce((first, second) -> first.concat(SEPARATOR).concat(second))
                .orElse(ByteString.EMPTY);
        ByteString body = ByteString.copyFromUtf8("{\"" + arrayName + "\":[")
                .concat(elements)
                .concat(ByteString.copyFromUtf8("],"))
                .concat(ByteString.copyFrom(Json.MAPPER.writeValueAsBytes(progress))
                        .substring(1));
        return new HttpResponse(200, HttpResponse.JSON, body.toByteArray(), HttpResponse.COMPRESSIBLE_HEADERS);
    }
}
