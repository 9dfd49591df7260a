package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.valmere.escrow.systemtests.harness.Distribution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The golden file of every Protocol Buffers message, on disk or between nodes. A release may add fields, and remove
 * those whose numbers it reserves. One that renumbers or retypes a field misreads the previous release's files and messages.
 */
class WireSchemaTest {
    private static final Path GOLDEN_FILE = Path.of("src/test/resources/golden/wire-schema-v1.txt");
    private static final Path CURRENT_FILE = Path.of("target/wire-schema.txt");

    /** The present names of the golden file's renamed messages and fields. The encoding contains no name. */
    private static final Map<String, String> RENAMES = Map.of(
            "DirectoryMessage",
            "AllowanceMessage",
            "directory_index",
            "allowance_index",
            "DiskSeal",
            "TrustRecord",
            "StoreSeed",
            "RestartPoint",
            ".seed =",
            ".restart_point =");

    @Test
    void everyReleasedFieldKeepsItsNumberAndType() throws IOException, ReflectiveOperationException {
        List<String> fields = new ArrayList<>();
        Map<String, IntPredicate> reservedNumbersByType = new HashMap<>();
        for (Path schemaFile : listSchemaFiles()) {
            FileDescriptor schema = loadDescriptor(Files.readString(schemaFile));
            describeTypes(schema.getMessageTypes(), schema.getEnumTypes()).forEach(fields::add);
            addReservedNumbers(schema.getMessageTypes(), schema.getEnumTypes(), reservedNumbersByType);
        }
        Files.write(CURRENT_FILE, fields.stream().sorted().toList());

        assertThat(Files.readAllLines(GOLDEN_FILE))
                .isNotEmpty()
                .filteredOn(field -> !fields.contains(applyRenames(field))
                        && !isReserved(applyRenames(field), reservedNumbersByType))
                .as("fields of %s that are neither reserved nor in %s", GOLDEN_FILE, CURRENT_FILE)
                .isEmpty();
    }

    /** The fields of a deleted message count as reserved, because every field of that type must be. */
    private static boolean isReserved(String field, Map<String, IntPredicate> reservedNumbersByType) {
        return reservedNumbersByType
                .getOrDefault(findGroup("(.*)\\.\\w+ = ", field), _ -> true)
                .test(Integer.parseInt(findGroup(" = (\\d+)", field)));
    }

    private static void addReservedNumbers(
            List<Descriptor> messages, List<EnumDescriptor> enums, Map<String, IntPredicate> reservedNumbersByType) {
        enums.forEach(type -> reservedNumbersByType.put(removePackage(type.getFullName()), type::isReservedNumber));
        for (Descriptor message : messages) {
            reservedNumbersByType.put(removePackage(message.getFullName()), message::isReservedNumber);
            addReservedNumbers(message.getNestedTypes(), message.getEnumTypes(), reservedNumbersByType);
        }
    }

    private static String removePackage(String text) {
        return text.replace("valmere.escrow.", "");
    }

    private static String applyRenames(String field) {
        for (Map.Entry<String, String> rename : RENAMES.entrySet()) {
            field = field.replace(rename.getKey(), rename.getValue());
        }
        return field;
    }

    private static List<Path> listSchemaFiles() throws IOException {
        List<Path> schemaFiles = new ArrayList<>();
        try (Stream<Path> modules = Files.walk(Distribution.PROJECT_DIRECTORY, 2)) {
            for (Path directory : modules.map(module -> module.resolve("src/main/protobuf/valmere/escrow"))
                    .filter(Files::isDirectory)
                    .toList()) {
                try (Stream<Path> files = Files.list(directory)) {
                    files.forEach(schemaFiles::add);
                }
            }
        }
        return schemaFiles;
    }

    private static FileDescriptor loadDescriptor(String schema) throws ReflectiveOperationException {
        String className =
                findGroup("java_package = \"(.*)\"", schema) + "." + findGroup("(?m)^message (\\w+)", schema);
        return ((Descriptor) Class.forName(className).getMethod("getDescriptor").invoke(null)).getFile();
    }

    private static String findGroup(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }

    private static Stream<String> describeTypes(List<Descriptor> messages, List<EnumDescriptor> enums) {
        return Stream.concat(
                        messages.stream().flatMap(WireSchemaTest::describeMessage),
                        enums.stream()
                                .flatMap(type -> type.getValues().stream())
                                .map(value -> value.getFullName() + " = " + value.getNumber()))
                .map(WireSchemaTest::removePackage);
    }

    private static Stream<String> describeMessage(Descriptor message) {
        return Stream.concat(
                message.getFields().stream().map(WireSchemaTest::describeField),
                describeTypes(message.getNestedTypes(), message.getEnumTypes()));
    }

    private static String describeField(FieldDescriptor field) {
        String type = switch (field.getJavaType()) {
            case MESSAGE -> field.getMessageType().getFullName();
            case ENUM -> field.getEnumType().getFullName();
            default -> field.getType().name().toLowerCase(Locale.ROOT);
        };
        return field.getFullName() + " = " + field.getNumber() + (field.isRepeated() ? " repeated " : " ") + type;
    }
}
