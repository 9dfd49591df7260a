package com.valmere.escrow.protocol.json;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The fields that an object must have, and those that it may have besides. It gives each a bit, so a parser's sets allocate nothing. */
public final class Schema {
    private static final int FIELD_COUNT = Field.values().length;

    private final Set<Field> allowedFields = EnumSet.noneOf(Field.class);
    private final long[] bitByFieldIndex = new long[FIELD_COUNT];
    private final long requiredBits;

    public Schema(Set<Field> requiredFields, Set<Field> optionalFields) {
        allowedFields.addAll(requiredFields);
        allowedFields.addAll(optionalFields);
        if (allowedFields.size() > Long.SIZE) {
            throw new IllegalArgumentException(
                    "a schema has " + allowedFields.size() + " fields, expected at most " + Long.SIZE);
        }
        int bitIndex = 0;
        for (Field field : allowedFields) {
            bitByFieldIndex[field.index] = 1L << bitIndex++;
        }
        requiredBits = requiredFields.stream().mapToLong(this::getBit).sum();
    }

    /** Returns 0 if the schema does not allow {@code field}. */
    long getBit(Field field) {
        return bitByFieldIndex[field.index];
    }

    long getRequiredBits() {
        return requiredBits;
    }

    /** Returns the names of the fields whose bits are set in {@code bits}, in the order of {@link Field}. */
    List<String> listNames(long bits) {
        List<String> names = new ArrayList<>();
        for (Field field : allowedFields) {
            if ((bits & getBit(field)) != 0) {
                names.add(field.jsonName);
            }
        }
        return names;
    }
}
