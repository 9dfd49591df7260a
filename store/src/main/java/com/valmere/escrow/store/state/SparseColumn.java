package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.stream.LongStream;

/** One value for each account and gift card, of which nearly all are 0. */
final class SparseColumn {
    private final Long2LongOpenHashMap values = new Long2LongOpenHashMap();

    long getValue(long key) {
        return values.get(key);
    }

    void setValue(long key, long value) {
        if (value == 0) {
            values.remove(key);
        } else {
            values.put(key, value);
        }
    }

    LongStream streamKeys() {
        return values.keySet().longStream();
    }

    SparseColumn createCopy() {
        SparseColumn copy = new SparseColumn();
        copy.values.putAll(values);
        return copy;
    }

    void readFrom(CodedInputStream input) throws IOException {
        for (int remaining = input.readUInt32(); remaining > 0; remaining--) {
            values.put(input.readFixed64(), input.readUInt64());
        }
    }

    SnapshotPart captureSnapshot() {
        Long2LongOpenHashMap copy = values.clone();
        return output -> {
            output.writeUInt32NoTag(copy.size());
            for (Long2LongMap.Entry entry : Long2LongMaps.fastIterable(copy)) {
                output.writeFixed64NoTag(entry.getLongKey());
                output.writeUInt64NoTag(entry.getLongValue());
            }
        };
    }
}
