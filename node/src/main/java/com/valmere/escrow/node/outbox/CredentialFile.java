package com.valmere.escrow.node.outbox;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.message.BasicHeader;

/** Reads a receiver's credential file. Blocking. No message quotes the file's content. */
final class CredentialFile {
    private static final Pattern HEADER_LINE = Pattern.compile("([\\w-]+): +(.+)");
    private static final Pattern VALID_LINE = Pattern.compile("[\\t\\x20-\\x7e\\xa0-\\xff]+");

    private CredentialFile() {}

    /** {@code file} has one line: a bearer token, the value of an {@code Authorization} header, or a whole header. */
    static Header readHeader(Path file) throws IOException {
        String line = Files.readString(file).strip();
        if (line.isEmpty()) {
            throw new IOException(file + " is empty");
        }
        if (!VALID_LINE.matcher(line).matches()) {
            throw new IOException(file + " must hold one line that is valid in an HTTP header");
        }
        Matcher header = HEADER_LINE.matcher(line);
        return header.matches()
                ? new BasicHeader(header.group(1), header.group(2))
                : new BasicHeader("Authorization", line.contains(" ") ? line : "Bearer " + line);
    }
}
