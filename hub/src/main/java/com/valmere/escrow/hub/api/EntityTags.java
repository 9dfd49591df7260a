package com.valmere.escrow.hub.api;

import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The {@code ETag} and {@code If-Match} headers. A tag is a version number in quotation marks. */
final class EntityTags {
    private static final Pattern TAG = Pattern.compile("\"([0-9]{1,18})\"");

    private EntityTags() {}

    static HttpResponse addTag(HttpResponse response, long version) {
        return response.withHeader("ETag", "\"" + version + "\"");
    }

    static OptionalLong getExpectedVersion(HttpRequest request) {
        String header = request.getHeader("If-Match");
        if (header == null) {
            return OptionalLong.empty();
        }
        Matcher tag = TAG.matcher(header);
        if (!tag.matches()) {
            throw Problem.ofInvalidField("If-Match", "must be one ETag with its quotation marks, such as \"3\"");
        }
        return OptionalLong.of(Long.parseLong(tag.group(1)));
    }
}
