package com.valmere.escrow.replication.log;

import com.valmere.escrow.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The write and fsync of one log record, which happens once however many threads ask for it. Thread-safe. */
public final class RecordWrite {
    private final DiskFile file;
    private final int segmentNumber;
    private final int offset;
    private final ByteBuffer frame;
    private boolean isDurable;
    private @Nullable IOException failure;

    RecordWrite(DiskFile file, int segmentNumber, int offset, ByteBuffer frame) {
        this.file = file;
        this.segmentNumber = segmentNumber;
        this.offset = offset;
        this.frame = frame;
    }

    /** Blocks until the record is durable. A failure is final, because a repeated fsync may report a false success. */
    public synchronized void complete() throws IOException {
        if (!isDurable && failure == null) {
            try {
                file.write(offset, frame);
                file.sync();
                isDurable = true;
            } catch (IOException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    long getLocation() {
        return SegmentChain.toLocation(segmentNumber, offset);
    }
}
