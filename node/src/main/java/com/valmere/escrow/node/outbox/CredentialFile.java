package com.valmere.escrow.node.outbox;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a receiver's credential file. Blocking. No message quotes the file's content. */
final class CredentialFile {
    private static final Pattern HEADER_LINE = Pattern.compile("([\\w-]+): +(.+)");

    private CredentialFile() {}

    /** {@code file} has one line: a bearer token, the value of an {@code Authorization} header, or a whole header. */
    static void addHeader(Path file, HttpRequest.Builder request) throws IOException {
        String line = Files.readString(file).strip();
        if (line.isEmpty()) {
            throw new IOException(file + " is empty");
        }
        Matcher header = HEADER_LINE.matcher(line);
        try {
            if (header.matches()) {
                request.header(header.group(1), header.group(2));
            } else {
                request.header("Authorization", line.contains(" ") ? line : "Bearer " + line);
            }
        } catch (IllegalArgumentException _) {
            throw new IOException(file + " must hold one line that is valid in an HTTP header");
        }
    }
}
