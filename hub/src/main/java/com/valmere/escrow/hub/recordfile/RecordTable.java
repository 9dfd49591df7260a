package com.valmere.escrow.hub.recordfile;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The messages of one kind in a {@link RecordFile}. {@code name} prefixes their keys, so it is part of the format. */
public record RecordTable<T extends MessageLite>(RecordFile file, String name, Parser<T> parser) {
    public void put(String key, T value) {
        file.put(encodeKey(key), value.toByteString());
    }

    public @Nullable T find(String key) {
        ByteString value = file.get(encodeKey(key));
        return value == null ? null : parseValue(key, value);
    }

    /** Returns every value that was put under {@code key}, newest first. It reads the key's whole bucket. */
    public List<T> listVersions(String key) {
        return file.listVersions(encodeKey(key), Integer.MAX_VALUE).stream()
                .map(value -> parseValue(key, value))
                .toList();
    }

    /** Like {@link RecordFile#scanList}. */
    public boolean scanList(long handle, Predicate<T> visitor) {
        return file.scanList(handle, value -> visitor.test(parseValue("list " + handle, value)));
    }

    private T parseValue(String key, ByteString value) {
        try {
            return parser.parseFrom(value);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("record " + key + " of table " + name + " is malformed", e);
        }
    }

    private ByteString encodeKey(String key) {
        return ByteString.copyFromUtf8(name + '/' + key);
    }
}
