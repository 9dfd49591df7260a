package com.valmere.escrow.bench.distributed;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.runtime.http.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** The compressed JSON files through which the steps of a run on many machines pass their results. */
public record ResultFiles(Path directory) {
    private static final int FORMAT_VERSION = 1;
    private static final String SUFFIX = ".v" + FORMAT_VERSION + ".json.gz";
    private static final JsonMapper MAPPER = Json.MAPPER
            .rebuild()
            .addModule(new SimpleModule()
                    .addSerializer(Histogram.class, new HistogramSerializer())
                    .addDeserializer(Histogram.class, new HistogramDeserializer()))
            .build();

    /** Returns the one file of this name. */
    public <T> T readFile(String name, Class<T> type) throws IOException {
        List<T> values = readFiles(name + SUFFIX, type);
        if (values.size() != 1) {
            throw new CommandException(directory + " must hold " + name + SUFFIX + " once, but has " + values.size());
        }
        return values.getFirst();
    }

    public void writeTable(String name, List<String> rows) throws IOException {
        Files.write(directory.resolve(name + ".csv"), rows);
    }

    public void writeFile(String name, Object value) throws IOException {
        Path file = Files.createDirectories(directory).resolve(name + SUFFIX);
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            MAPPER.writeValue(output, value);
        }
    }

    /** Searches subdirectories too, so that each machine's output can be copied as it is. */
    public <T> List<T> readFiles(String namePrefix, Class<T> type) throws IOException {
        List<T> values = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.sorted().toList()) {
                String name = String.valueOf(file.getFileName());
                if (name.startsWith(namePrefix) && name.endsWith(SUFFIX)) {
                    values.add(parseFile(file, type));
                }
            }
        }
        return values;
    }

    private static <T> T parseFile(Path file, Class<T> type) {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            return MAPPER.readValue(input, type);
        } catch (IOException | JacksonException e) {
            throw new CommandException(file + " is not a complete result file: " + e.getMessage(), e);
        }
    }

    private static final class HistogramSerializer extends ValueSerializer<Histogram> {
        @Override
        public void serialize(Histogram histogram, JsonGenerator json, SerializationContext context) {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int length = histogram.encodeIntoByteBuffer(buffer);
            json.writeBinary(buffer.array(), 0, length);
        }
    }

    private static final class HistogramDeserializer extends ValueDeserializer<Histogram> {
        @Override
        public Histogram deserialize(JsonParser json, DeserializationContext context) {
            return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(json.getBinaryValue()), 0);
        }
    }
}
