package com.valmere.escrow.simulator;

import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.UnreadableDataException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;

/** An open file of a {@link SimulatedDisk}. */
final class SimulatedFile implements DiskFile {
    private final Volume volume;
    private final FileContent content;
    private boolean isClosed;

    SimulatedFile(Volume volume, FileContent content) {
        this.volume = volume;
        this.content = content;
    }

    @Override
    public long getSize() throws IOException {
        checkOpen();
        return content.getSizeBytes();
    }

    @Override
    public void read(long offset, ByteBuffer destination) throws IOException {
        if (offset + destination.remaining() > getSize()) {
            throw new EOFException(destination.remaining() + " bytes at " + offset + " exceed the size " + getSize());
        }
        if (!content.isReadable(offset, destination.remaining())) {
            throw new UnreadableDataException(content.getIdentity(), offset, createDeviceFailure());
        }
        content.read(offset, destination);
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
        volume.beginChange(offset + source.remaining() > getSize());
        content.write(offset, source);
    }

    @Override
    public void truncate(long size) throws IOException {
        checkOpen();
        volume.beginChange(false);
        content.truncate(size);
    }

    @Override
    public void sync() throws IOException {
        checkOpen();
        volume.beginChange(false);
        if (volume.shouldFailNextSync) {
            volume.shouldFailNextSync = false;
            content.failSync();
            throw createDeviceFailure();
        }
        content.sync();
        volume.recordSync();
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private static IOException createDeviceFailure() {
        return new IOException("Input/output error");
    }

    private void checkOpen() throws ClosedChannelException {
        if (isClosed) {
            throw new ClosedChannelException();
        }
    }
}
