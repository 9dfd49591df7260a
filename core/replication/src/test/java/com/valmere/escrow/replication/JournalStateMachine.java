package com.valmere.escrow.replication;

import com.google.protobuf.ByteString;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Remembers the id of every command in memory, and appends the whole command to a state file. */
final class JournalStateMachine implements StateMachine<Integer> {
    static final String FILE_NAME = "journal";
    static final String FILE_PATH = Replica.STATE_DIRECTORY + "/" + FILE_NAME;

    /** Sees each command, with its 0-based position among all commands. */
    interface Observer {
        void observeCommand(int position, long id);
    }

    final List<Long> ids = new ArrayList<>();
    boolean isBusy;
    boolean verifiesFile;
    int snapshotCount;
    private final Disk directory;
    private final int maxFormatVersion;
    private final Observer observer;
    private DiskFile file;
    private long fileSizeBytes;
    private boolean isSnapshotOpen;

    JournalStateMachine(Disk disk, int maxFormatVersion, Observer observer) throws IOException {
        this.maxFormatVersion = maxFormatVersion;
        this.directory = disk.openDirectory(Replica.STATE_DIRECTORY);
        this.observer = observer;
    }

    static ByteString createCommand(long id, int sizeBytes) {
        ByteBuffer buffer = ByteBuffer.allocate(sizeBytes);
        while (buffer.remaining() >= Long.BYTES) {
            buffer.putLong(id);
        }
        return ByteString.copyFrom(buffer.array());
    }

    byte[] readFile() throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate((int) fileSizeBytes);
        file.read(0, buffer);
        return buffer.array();
    }

    @Override
    public Integer apply(long index, ByteString command) {
        try {
            file.write(fileSizeBytes, command.asReadOnlyByteBuffer());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        fileSizeBytes += command.size();
        addId(command.asReadOnlyByteBuffer().getLong());
        return ids.size() - 1;
    }

    @Override
    public int getMaxFormatVersion() {
        return maxFormatVersion;
    }

    @Override
    public boolean isBusy() {
        return isBusy;
    }

    @Override
    public Snapshot captureSnapshot() {
        snapshotCount++;
        checkNoSnapshotIsOpen();
        isSnapshotOpen = true;
        List<Long> capturedIds = List.copyOf(ids);
        long capturedSizeBytes = fileSizeBytes;
        return new Snapshot() {
            @Override
            public void writeTo(OutputStream output) throws IOException {
                DataOutputStream data = new DataOutputStream(output);
                data.writeLong(capturedSizeBytes);
                data.writeInt(capturedIds.size());
                for (long id : capturedIds) {
                    data.writeLong(id);
                }
            }

            @Override
            public List<FilePrefix> getFiles() {
                return List.of(new FilePrefix(FILE_NAME, capturedSizeBytes));
            }

            @Override
            public void close() {
                isSnapshotOpen = false;
            }
        };
    }

    @Override
    public void restoreSnapshot(InputStream input) throws IOException {
        DataInputStream data = new DataInputStream(input);
        reopenFile(data.readLong());
        for (int count = data.readInt(); count > 0; count--) {
            addId(data.readLong());
        }
    }

    /** A command repeats its id, so a word that equals neither neighbor is damaged. */
    @Override
    public StateFileVerifier getFileVerifier() {
        return (name, source, startOffset, endOffset) -> {
            if (!verifiesFile) {
                return;
            }
            ByteBuffer bytes = ByteBuffer.allocate((int) (endOffset - startOffset));
            source.read(startOffset, bytes);
            for (int offset = Long.BYTES; offset + Long.BYTES < bytes.limit(); offset += Long.BYTES) {
                long word = bytes.getLong(offset);
                if (word != bytes.getLong(offset - Long.BYTES) && word != bytes.getLong(offset + Long.BYTES)) {
                    throw new CorruptStateException(name + " is corrupt at offset " + (startOffset + offset));
                }
            }
        };
    }

    @Override
    public void reset() throws IOException {
        reopenFile(0);
    }

    private void addId(long id) {
        observer.observeCommand(ids.size(), id);
        ids.add(id);
    }

    private void reopenFile(long sizeBytes) throws IOException {
        checkNoSnapshotIsOpen();
        ids.clear();
        fileSizeBytes = sizeBytes;
        file = directory.openFile(FILE_NAME);
        file.truncate(sizeBytes);
    }

    private void checkNoSnapshotIsOpen() {
        if (isSnapshotOpen) {
            throw new IllegalStateException("a snapshot is still open");
        }
    }
}
