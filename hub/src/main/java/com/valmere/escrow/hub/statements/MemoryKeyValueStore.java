package com.valmere.escrow.hub.statements;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The engine of a simulated node, whose virtual disk no native library can use. A crash loses every batch. */
public final class MemoryKeyValueStore implements KeyValueStore {
    private final NavigableMap<byte[], byte[]> valueByKey = new TreeMap<>(Arrays::compareUnsigned);

    @Override
    public synchronized byte @Nullable [] readValue(byte[] key) {
        return valueByKey.get(key);
    }

    @Override
    public synchronized void scanRange(byte[] firstKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
        for (Map.Entry<byte[], byte[]> entry :
                valueByKey.subMap(firstKey, endKey).entrySet()) {
            if (!visitor.test(entry.getKey(), entry.getValue())) {
                return;
            }
        }
    }

    @Override
    public synchronized void writeBatch(List<Write> writes) {
        writes.forEach(write -> valueByKey.compute(write.key(), (_, _) -> write.value()));
    }

    @Override
    public synchronized void clear() {
        valueByKey.clear();
    }
}
