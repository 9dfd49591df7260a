package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** One {@code long} for each item key, 0 until it is set. Confined to the event loop. */
final class ItemColumn {
    private final PackedLongs values;
    private final int stride;
    private final int offset;
    private int size;

    ItemColumn() {
        this(new PackedLongs(), 1, 0);
    }

    private ItemColumn(PackedLongs values, int stride, int offset) {
        this.values = values;
        this.stride = stride;
        this.offset = offset;
    }

    /** Returns columns whose values of one item are adjacent in memory, so that reading all is one cache miss. */
    static List<ItemColumn> createInterleavedColumns(int columnCount) {
        PackedLongs values = new PackedLongs();
        return IntStream.range(0, columnCount)
                .mapToObj(offset -> new ItemColumn(values, columnCount, offset))
                .toList();
    }

    long getValue(long itemKey) {
        return values.getValue(getIndex(itemKey));
    }

    void setValue(long itemKey, long value) {
        values.setValue(getIndex(itemKey), value);
        size = Math.max(size, (int) itemKey + 1);
    }

    /** Fills this column, which must be empty, from what {@link #captureSnapshot} wrote. */
    void readFrom(CodedInputStream input) throws IOException {
        int valueCount = input.readUInt32();
        for (int key = 0; key < valueCount; key++) {
            setValue(key, input.readUInt64());
        }
    }

    /** Returns a read-only copy for another thread, which is valid until {@link #releaseFrozenCopy}. */
    ItemColumn createFrozenCopy() {
        ItemColumn copy = new ItemColumn(values.createFrozenCopy(), stride, offset);
        copy.size = size;
        return copy;
    }

    void releaseFrozenCopy() {
        values.releaseFrozenCopy();
    }

    SnapshotPart captureSnapshot() {
        ItemColumn copy = createFrozenCopy();
        return new SnapshotPart() {
            @Override
            public void writeTo(CodedOutputStream output) throws IOException {
                output.writeUInt32NoTag(copy.size);
                for (int key = 0; key < copy.size; key++) {
                    output.writeUInt64NoTag(copy.getValue(key));
                }
            }

            @Override
            public void releasePages() {
                releaseFrozenCopy();
            }
        };
    }

    private int getIndex(long itemKey) {
        return Math.toIntExact(itemKey * stride + offset);
    }
}
