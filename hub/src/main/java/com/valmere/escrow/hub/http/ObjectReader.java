package com.valmere.escrow.hub.http;

import com.valmere.escrow.protocol.json.Field;
import com.valmere.escrow.protocol.json.StrictJsonReader;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Reads a JSON object that has only the declared fields, each with its own reader. */
public final class ObjectReader {
    private final Map<Field, Consumer<StrictJsonReader>> valueReaders = new EnumMap<>(Field.class);
    private long requiredFields;
    private long optionalFields;

    public ObjectReader requireField(Field field, Consumer<StrictJsonReader> valueReader) {
        requiredFields |= Field.toSet(field);
        valueReaders.put(field, valueReader);
        return this;
    }

    public ObjectReader allowField(Field field, Consumer<StrictJsonReader> valueReader) {
        optionalFields |= Field.toSet(field);
        valueReaders.put(field, valueReader);
        return this;
    }

    /** Reads the object at the current token of {@code json}. */
    public void readObject(StrictJsonReader json) {
        json.readObject(
                new StrictJsonReader.Schema(requiredFields, optionalFields),
                field -> Objects.requireNonNull(valueReaders.get(field)).accept(json));
    }

    /** Reads a request's body, which may be empty if no field is required. */
    public void readBody(byte[] body) {
        if (body.length > 0 || requiredFields != 0) {
            StrictJsonReader.readDocument(body, this::readObject);
        }
    }
}
