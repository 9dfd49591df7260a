package com.valmere.escrow.node.warmup;

import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A directory on the heap, for data that need not outlive the process. */
final class MemoryDisk implements Disk {
    private final Map<String, MemoryFile> files = new ConcurrentHashMap<>();
    private final Map<String, MemoryDisk> directories = new ConcurrentHashMap<>();

    @Override
    public Disk openDirectory(String name) {
        return directories.computeIfAbsent(name, _ -> new MemoryDisk());
    }

    @Override
    public DiskFile openFile(String name) {
        return files.computeIfAbsent(name, _ -> new MemoryFile());
    }

    @Override
    public boolean exists(String name) {
        return files.containsKey(name) || directories.containsKey(name);
    }

    @Override
    public List<String> listFiles() {
        return files.keySet().stream().sorted().toList();
    }

    @Override
    public void delete(String name) {
        files.remove(name);
    }

    @Override
    public void move(String name, Disk targetDirectory, String targetName) throws IOException {
        MemoryFile file = files.remove(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        ((MemoryDisk) targetDirectory).files.put(targetName, file);
    }

    @Override
    public void syncDirectory() {}

    @Override
    public String getFileIdentity(String name) {
        return name;
    }

    @Override
    public String getChangeStamp(String name) {
        return name;
    }

    private static final class MemoryFile implements DiskFile {
        private final ByteArrayList bytes = new ByteArrayList();

        @Override
        public synchronized long getSize() {
            return bytes.size();
        }

        @Override
        public synchronized void read(long offset, ByteBuffer destination) throws IOException {
            if (offset + destination.remaining() > bytes.size()) {
                throw new EOFException("the file ends at offset " + bytes.size());
            }
            destination.put(bytes.elements(), (int) offset, destination.remaining());
        }

        @Override
        public synchronized void write(long offset, ByteBuffer source) {
            int addedBytes = Math.toIntExact(offset + source.remaining() - bytes.size());
            bytes.addElements(bytes.size(), new byte[Math.max(0, addedBytes)]);
            source.get(bytes.elements(), (int) offset, source.remaining());
        }

        @Override
        public synchronized void truncate(long size) {
            bytes.size((int) Math.min(size, bytes.size()));
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
