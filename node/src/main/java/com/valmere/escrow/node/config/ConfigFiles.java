package com.valmere.escrow.node.config;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** Reads and writes versioned JSON files. A write is atomic and durable, and gives the file mode 0600. */
public final class ConfigFiles {
    private static final String VERSION_FIELD = "version";
    private static final String BACKUP_FIELD = "backup";
    private static final int VERSION = 1;

    private static final JsonMapper MAPPER = Json.MAPPER
            .rebuild()
            .addModule(new SimpleModule()
                    .addSerializer(NodeId.class, ToStringSerializer.instance)
                    .addDeserializer(NodeId.class, new NodeIdDeserializer())
                    .addKeyDeserializer(NodeId.class, new NodeIdKeyDeserializer()))
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .enable(
                    DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                    DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(SerializationFeature.INDENT_OUTPUT)
            .build();

    private ConfigFiles() {}

    /** Throws an IOException that names the file and the field if the content is invalid. */
    public static <T> T readJson(Path file, Class<T> type) throws IOException {
        try {
            JsonNode root = MAPPER.readTree(Files.readAllBytes(file));
            if (!(root instanceof ObjectNode object) || root.path(VERSION_FIELD).asInt(0) != VERSION) {
                throw new IOException(file + ": version must be " + VERSION + ", got: " + root.get(VERSION_FIELD));
            }
            // Every field is required, except a credential_file, a node's backup, its chain_id, the hub_secret,
            // strict_tills and a route's target_host.
            root.findParents("initial_store_count")
                    .forEach(settings -> settings.asObject().putIfAbsent("strict_tills", MAPPER.nullNode()));
            root.findParents("target_port")
                    .forEach(route -> route.asObject().putIfAbsent("target_host", MAPPER.nullNode()));
            root.findParents("deduplication_window_ms")
                    .forEach(receiver -> receiver.asObject().putIfAbsent("credential_file", MAPPER.nullNode()));
            if (object.get(BACKUP_FIELD) instanceof ObjectNode backup && backup.has("url")) {
                backup.putIfAbsent("credential_file", MAPPER.nullNode());
                backup.putIfAbsent("chain_id", MAPPER.nullNode());
            }
            if (type == NodeConfig.class) {
                object.putIfAbsent(BACKUP_FIELD, MAPPER.nullNode());
            }
            if (object.has("authorities") && object.has("issuer_index")) {
                object.putIfAbsent("hub_secret", MAPPER.nullNode());
            }
            return MAPPER.treeToValue(object.without(VERSION_FIELD), type);
        } catch (NoSuchFileException e) {
            throw new IOException(file + " does not exist", e);
        } catch (StreamReadException e) {
            // The parser's message quotes the input, which may be a secret.
            throw new IOException(
                    file + ": malformed JSON at line " + e.getLocation().getLineNr());
        } catch (JacksonException e) {
            String field = e.getPath().stream()
                    .map(step ->
                            step.getPropertyName() == null ? "[" + step.getIndex() + "]" : "." + step.getPropertyName())
                    .collect(Collectors.joining());
            throw new IOException(file + ": invalid value at $" + field + ": " + describeReason(e));
        }
    }

    /** Jackson's own messages about a value quote it, and it may be a secret. */
    private static String describeReason(JacksonException failure) {
        Throwable cause = failure.getCause();
        if (cause != null && !(cause instanceof JacksonException)) {
            return Objects.toString(cause.getMessage(), cause.toString());
        }
        return failure instanceof UnrecognizedPropertyException
                ? "is not a known field"
                : "is missing, or has the wrong type or encoding";
    }

    public static void writeJson(Path file, Object content) throws IOException {
        ObjectNode root = MAPPER.createObjectNode().put(VERSION_FIELD, VERSION);
        root.setAll(MAPPER.<ObjectNode>valueToTree(content));
        writeText(file, MAPPER.writeValueAsString(root) + "\n");
    }

    public static void writeText(Path file, String text) throws IOException {
        Path directory = Files.createDirectories(file.toAbsolutePath().getParent());
        Path temporaryFile = Files.createTempFile(
                directory,
                ".",
                ".tmp",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
            ByteBuffer content = StandardCharsets.UTF_8.encode(text);
            while (content.hasRemaining()) {
                channel.write(content);
            }
            channel.force(true);
        }
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    private static final class NodeIdDeserializer extends ValueDeserializer<NodeId> {
        @Override
        public NodeId deserialize(JsonParser parser, DeserializationContext context) {
            return NodeId.parse(parser.getString());
        }
    }

    private static final class NodeIdKeyDeserializer extends KeyDeserializer {
        @Override
        public NodeId deserializeKey(String key, DeserializationContext context) {
            return NodeId.parse(key);
        }
    }
}
