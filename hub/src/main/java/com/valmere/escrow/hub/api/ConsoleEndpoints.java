package com.valmere.escrow.hub.api;

import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the operations console. Its files hold no data and need no token; every request that they make does. */
final class ConsoleEndpoints {
    private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.(html|css|js|svg)");

    /** The browser enforces that the console loads nothing from elsewhere, and never parses text as markup. */
    private static final Map<String, String> HEADERS = Map.of(
            "Content-Security-Policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
            "X-Content-Type-Options",
            "nosniff",
            "Cache-Control",
            "no-cache");

    private ConsoleEndpoints() {}

    static void registerRoutes(Routes routes) {
        routes.add("GET", "/", Routes.Access.PUBLIC, _ -> readFile("index.html"));
        routes.add(
                "GET", "/console/{file}", Routes.Access.PUBLIC, request -> readFile(request.getPathParameter("file")));
    }

    private static CompletableFuture<HttpResponse> readFile(String name) {
        Matcher matcher = FILE_NAME.matcher(name);
        try (InputStream file =
                matcher.matches() ? ConsoleEndpoints.class.getResourceAsStream("/console/" + name) : null) {
            if (file == null) {
                throw new Problem(404, "unknown_file", "the console has no such file");
            }
            return CompletableFuture.completedFuture(
                    new HttpResponse(200, getContentType(matcher.group(1)), file.readAllBytes(), HEADERS));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String getContentType(String extension) {
        return switch (extension) {
            case "js" -> "text/javascript; charset=utf-8";
            case "svg" -> "image/svg+xml";
            default -> "text/" + extension + "; charset=utf-8";
        };
    }
}
