package com.valmere.escrow.runtime.http;

import com.valmere.escrow.protocol.json.InvalidRequestException;
import java.util.LinkedHashMap;
import java.util.Map;

/** An error that the client sees as an RFC 9457 problem document with a stable {@code code}. */
public final class Problem extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int status;
    private final transient Map<String, Object> members = new LinkedHashMap<>();
    private final transient Map<String, String> headers = new LinkedHashMap<>();

    public Problem(int status, String code, String detail) {
        super(detail, null, false, false);
        this.status = status;
        members.put("type", "urn:valmere:escrow:" + code);
        members.put("title", code.replace('_', ' '));
        members.put("status", status);
        members.put("code", code);
        members.put("detail", detail);
    }

    /** Returns a 400 problem. {@code reason} continues a sentence that starts with the field's name. */
    public static Problem ofInvalidField(String field, String reason) {
        return new Problem(400, "invalid_field", field + " " + reason).addMember("field", field);
    }

    public static Problem ofInvalidRequest(InvalidRequestException invalid) {
        return new Problem(invalid.getStatus(), invalid.getCode(), String.valueOf(invalid.getMessage()))
                .addMember("field", invalid.getField());
    }

    /** Returns a 429 problem for a request that was not started, because of the limit that {@code reason} names. */
    public static Problem ofOverload(String reason) {
        return new Problem(429, "overloaded", reason + "; send the request again").addHeader("Retry-After", "1");
    }

    public Problem addMember(String name, Object value) {
        members.put(name, value);
        return this;
    }

    public Problem addHeader(String name, String value) {
        headers.put(name, value);
        return this;
    }

    public HttpResponse toResponse() {
        return new HttpResponse(status, HttpResponse.PROBLEM_JSON, Json.MAPPER.writeValueAsBytes(members), headers);
    }
}
