package com.valmere.escrow.historychecker.history;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.GZIPInputStream;
import tools.jackson.databind.JsonNode;

/** A history as JSON lines, and the clock of its events. Thread-safe. */
public final class HistoryFile implements AutoCloseable {
    public static final int VERSION = 3;

    private final long originNs = System.nanoTime();
    private final Writer writer;

    public HistoryFile(Path file) throws IOException {
        writer = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
    }

    /** Reads a history, which may be compressed with gzip. */
    public static List<Event> readEvents(Path file) throws IOException {
        try (InputStream stored = Files.newInputStream(file);
                InputStream plain = file.toString().endsWith(".gz") ? new GZIPInputStream(stored) : stored;
                var reader = new BufferedReader(new InputStreamReader(plain, StandardCharsets.UTF_8))) {
            List<Event> events = reader.lines()
                    .map(line -> Json.MAPPER.readValue(line, Event.class))
                    .toList();
            long version = events.isEmpty() ? 0 : Json.getLong(events.getFirst().response(), "version");
            if (version < 1 || version > VERSION) {
                throw new IOException(file + " is not a history of version 1 to " + VERSION);
            }
            return events;
        }
    }

    public long getTimeUs() {
        return (System.nanoTime() - originNs) / 1000;
    }

    public Event append(Event event) {
        String line = Json.MAPPER.writeValueAsString(event) + "\n";
        try {
            writer.write(line);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return event;
    }

    /** Appends an interval that ends now. */
    public void appendInterval(Event.Kind kind, long startUs, int store, String subject, int status, JsonNode detail) {
        append(new Event(kind, startUs, getTimeUs(), "", store, subject, Json.createObject(), status, false, detail));
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
