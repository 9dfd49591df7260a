package com.valmere.escrow.hub.http;

import com.valmere.escrow.protocol.json.Field;
import com.valmere.escrow.protocol.json.Schema;
import com.valmere.escrow.protocol.json.StrictJsonReader;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a JSON object that has only the declared fields, each with its own reader. */
public final class ObjectReader {
    private final Map<Field, Consumer<StrictJsonReader>> valueReaders = new EnumMap<>(Field.class);
    private final Set<Field> requiredFields = EnumSet.noneOf(Field.class);

    /** Null until the first read after a declaration. */
    private @Nullable Schema schema;

    public ObjectReader requireField(Field field, Consumer<StrictJsonReader> valueReader) {
        requiredFields.add(field);
        return allowField(field, valueReader);
    }

    public ObjectReader allowField(Field field, Consumer<StrictJsonReader> valueReader) {
        schema = null;
        valueReaders.put(field, valueReader);
        return this;
    }

    /** Reads the object at the current token of {@code json}. */
    public void readObject(StrictJsonReader json) {
        if (schema == null) {
            schema = new Schema(requiredFields, valueReaders.keySet());
        }
        json.readObject(
                schema, field -> Objects.requireNonNull(valueReaders.get(field)).accept(json));
    }

    /** Reads a request's body, which may be empty if no field is required. */
    public void readBody(byte[] body) {
        if (body.length > 0 || !requiredFields.isEmpty()) {
            StrictJsonReader.readDocument(body, this::readObject);
        }
    }
}
