package com.valmere.escrow.admin.api;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import tools.jackson.databind.JsonNode;

/** A complete HTTP response from a node. */
public record ApiResponse(URI url, int status, HttpHeaders headers, byte[] body) {
    public JsonNode parseJson() {
        return Json.MAPPER.readTree(body);
    }

    public String getText() {
        return new String(body, StandardCharsets.UTF_8);
    }

    /** Returns the {@code code} of a problem document. */
    public String getProblemCode() {
        return parseJson().path("code").asString();
    }

    public boolean isSuccess() {
        return status / 100 == 2;
    }

    public boolean isRetryable() {
        return HttpResponse.isRetryable(status);
    }

    /** Returns the JSON body of a 2xx response, and throws a {@link CommandException} for any other. */
    public JsonNode requireSuccess() {
        if (status == 401 || status == 403) {
            throw new CommandException(url.getAuthority() + " rejected the token with status " + status
                    + ". Pass a current token that permits this request.");
        }
        if (!isSuccess()) {
            throw new CommandException(describeFailure());
        }
        return parseJson();
    }

    private String describeFailure() {
        if (headers.firstValue("Content-Type").orElse("").startsWith(HttpResponse.PROBLEM_JSON)) {
            return parseJson().path("detail").asString() + " (" + status + " " + getProblemCode() + " from " + url
                    + ")";
        }
        return toString();
    }

    @Override
    public String toString() {
        return url + " answered " + status + ": " + getText();
    }
}
