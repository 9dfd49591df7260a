package com.valmere.escrow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.ApiResponse;
import com.valmere.escrow.runtime.http.Json;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Sends requests, and validates each request and its response against an OpenAPI document. */
final class OpenApiChecker {
    private static final String DOCUMENT_URI = "https://escrow.invalid/openapi.yaml";
    private static final String UNUSED_ID = "999999999";
    private static final Pattern PATH_PARAMETER = Pattern.compile("\\{(\\w+)}");

    /** {@code method} is in upper case. */
    record Operation(String method, String path, Set<String> tags) {}

    private final Set<String> checkedOperations = new HashSet<>();
    private final Set<String> undeclaredFields = new TreeSet<>();
    private final JsonNode document;
    private final SchemaRegistry schemas;
    private final Map<String, String> pathParameters;

    OpenApiChecker(String yaml, Map<String, String> pathParameters) {
        this.document = new YAMLMapper().readTree(yaml);
        this.pathParameters = pathParameters;
        this.schemas = SchemaRegistry.withDialect(
                Dialects.getOpenApi31(), builder -> builder.schemas(Map.of(DOCUMENT_URI, yaml)));
    }

    List<Operation> listOperations() {
        List<Operation> operations = new ArrayList<>();
        document.required("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (operation.has("responses")) {
                        Set<String> tags = Set.copyOf(operation
                                .required("tags")
                                .valueStream()
                                .map(JsonNode::asString)
                                .toList());
                        operations.add(new Operation(method.toUpperCase(Locale.ROOT), path, tags));
                    }
                }));
        return operations;
    }

    /** Asserts that the server refuses an unknown query parameter, and that it accepts each documented one. */
    void checkQueryParameters(ApiClient api, Operation operation) {
        JsonNode description = document.at(getPointer(operation.method, operation.path));
        if (description.has("security")) {
            return;
        }
        ApiResponse response = api.sendRequest(operation.method, formatTarget(operation.path) + "?unknown=1", null);
        assertThat(response.status()).as("%s", response).isEqualTo(400);
        assertThat(response.parseJson().path("field").asString()).isEqualTo("unknown");
        streamQueryParameters(description)
                .forEach(parameter -> assertThat(response.getText())
                        .as("%s", operation)
                        .contains(" " + parameter.required("name").asString()));
    }

    private Stream<JsonNode> streamQueryParameters(JsonNode description) {
        return description
                .path("parameters")
                .valueStream()
                .map(parameter -> parameter.has("$ref")
                        ? document.at(parameter.get("$ref").asString().substring(1))
                        : parameter)
                .filter(parameter -> parameter.required("in").asString().equals("query"));
    }

    /** Gives each required query parameter that has an example its first one. */
    private String formatRequiredQuery(String method, String path) {
        String query = streamQueryParameters(document.at(getPointer(method, path)))
                .filter(parameter -> parameter.path("required").asBoolean(false)
                        && parameter.path("schema").has("examples"))
                .map(parameter -> parameter.required("name").asString() + "="
                        + parameter.at("/schema/examples/0").asString())
                .collect(Collectors.joining("&"));
        return query.isEmpty() ? "" : "?" + query;
    }

    boolean hasParameterValues(Operation operation) {
        return PATH_PARAMETER
                .matcher(operation.path)
                .results()
                .allMatch(name -> pathParameters.containsKey(name.group(1)));
    }

    boolean wasChecked(Operation operation) {
        return checkedOperations.contains(operation.method + operation.path);
    }

    /** Sends a valid request, and asserts that it gets {@code expectedStatus} and the documented body. */
    ApiResponse checkExchange(ApiClient api, String method, String path, @Nullable Object body, int expectedStatus) {
        if (body != null) {
            String requestBody = resolveReference(getPointer(method, path) + "/requestBody");
            assertValid(requestBody + "/content/application~1json/schema", Json.MAPPER.valueToTree(body));
        }
        ApiResponse response = checkResponse(api, method, path, body);
        assertThat(response.status()).as("%s", response).isEqualTo(expectedStatus);
        return response;
    }

    /** Sends any request, and asserts that the status, content type and body of its response are documented. */
    ApiResponse checkResponse(ApiClient api, String method, String path, @Nullable Object body) {
        String target = formatTarget(path) + formatRequiredQuery(method, path);
        ApiResponse response =
                api.sendRequest(method, target, body, Map.of("Idempotency-Key", pathParameters.get("sku")));
        checkedOperations.add(method + path);

        String responses = getPointer(method, path) + "/responses/";
        boolean isListed = response.isSuccess()
                || !document.at(responses + response.status()).isMissingNode();
        String description = resolveReference(responses + (isListed ? response.status() : "default"));
        if (document.at(description).has("content")) {
            String mediaType =
                    response.headers().firstValue("Content-Type").orElseThrow().replaceAll(";.*", "");
            String content = resolveReference(description + "/content/" + escapeKey(mediaType));
            if (mediaType.endsWith("json")) {
                assertValid(content + "/schema", response.parseJson());
                collectUndeclaredFields(
                        document.at(content + "/schema"), response.parseJson(), method + " " + path + " ");
            }
        }
        return response;
    }

    /** Returns the fields of the checked responses that a generated client would drop. */
    Set<String> getUndeclaredFields() {
        return undeclaredFields;
    }

    /** Returns the properties that a schema's {@code then} or {@code else} has, but that a generated class would lack. */
    List<String> listMissingBranchProperties() {
        List<String> missingProperties = new ArrayList<>();
        document.requiredAt("/components/schemas").forEachEntry((name, schema) -> {
            List<String> declaredNames = streamPropertyNames(schema).toList();
            streamBranches(schema)
                    .flatMap(this::streamPropertyNames)
                    .distinct()
                    .filter(property -> !declaredNames.contains(property))
                    .forEach(property -> missingProperties.add(name + "." + property));
        });
        return missingProperties;
    }

    private Stream<JsonNode> streamBranches(JsonNode schema) {
        return flattenSchema(schema)
                .flatMap(part -> Stream.of("then", "else").flatMap(keyword -> part.optional(keyword).stream()))
                .flatMap(branch -> Stream.concat(Stream.of(branch), streamBranches(branch)));
    }

    private Stream<String> streamPropertyNames(JsonNode schema) {
        return flattenSchema(schema).flatMap(part -> part.path("properties").propertyNames().stream());
    }

    private void collectUndeclaredFields(JsonNode schema, JsonNode value, String location) {
        List<JsonNode> parts = flattenSchema(schema).toList();
        if (value.isArray()) {
            parts.stream()
                    .filter(part -> part.has("items"))
                    .forEach(part -> value.forEach(
                            element -> collectUndeclaredFields(part.get("items"), element, location + "[]")));
        } else if (parts.stream().anyMatch(part -> part.has("properties"))) {
            value.forEachEntry((name, field) -> parts.stream()
                    .flatMap(part -> part.path("properties").optional(name).stream())
                    .findFirst()
                    .ifPresentOrElse(
                            property -> collectUndeclaredFields(property, field, location + "." + name),
                            () -> undeclaredFields.add(location + "." + name)));
        }
    }

    /** Follows {@code $ref} and {@code allOf}. Like a generator, it ignores {@code if}. */
    private Stream<JsonNode> flattenSchema(JsonNode schema) {
        Stream<JsonNode> parents = schema.has("$ref")
                ? Stream.of(document.at(schema.get("$ref").asString().substring(1)))
                : schema.path("allOf").valueStream();
        return Stream.concat(Stream.of(schema), parents.flatMap(this::flattenSchema));
    }

    private String formatTarget(String path) {
        return PATH_PARAMETER.matcher(path).replaceAll(name -> pathParameters.getOrDefault(name.group(1), UNUSED_ID));
    }

    private void assertValid(String schemaPointer, JsonNode value) {
        assertThat(schemas.getSchema(SchemaLocation.of(DOCUMENT_URI + "#" + schemaPointer))
                        .validate(value))
                .as("violations of %s by %s", schemaPointer, value)
                .isEmpty();
    }

    private String resolveReference(String pointer) {
        JsonNode node = document.at(pointer);
        assertThat(node.isMissingNode()).as("the document lacks %s", pointer).isFalse();
        return node.has("$ref") ? node.path("$ref").asString().substring(1) : pointer;
    }

    private static String getPointer(String method, String path) {
        return "/paths/" + escapeKey(path) + "/" + method.toLowerCase(Locale.ROOT);
    }

    private static String escapeKey(String key) {
        return key.replace("/", "~1");
    }
}
