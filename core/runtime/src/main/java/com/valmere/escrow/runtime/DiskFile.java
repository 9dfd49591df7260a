package com.valmere.escrow.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}, with positional access. Thread-safe. */
public interface DiskFile extends Closeable {
    long getSize() throws IOException;

    /** Fills {@code destination} from {@code offset}, or throws {@link java.io.EOFException} or {@link UnreadableDataException}. */
    void read(long offset, ByteBuffer destination) throws IOException;

    /** Writes all of {@code source} at {@code offset}. */
    void write(long offset, ByteBuffer source) throws IOException;

    void truncate(long size) throws IOException;

    /** Makes the content and the size durable. */
    void sync() throws IOException;
}
