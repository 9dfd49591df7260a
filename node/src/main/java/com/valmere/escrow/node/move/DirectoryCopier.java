package com.valmere.escrow.node.move;

import com.valmere.escrow.node.wire.BlockRequest;
import com.valmere.escrow.node.wire.FileBlock;
import com.valmere.escrow.node.wire.FileEntry;
import com.valmere.escrow.node.wire.MoveRequest;
import com.valmere.escrow.node.wire.MoveResponse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** Makes a directory equal to a source's, in passes that each transfer only what has changed. Blocking, and for one thread. */
final class DirectoryCopier {
    interface Source {
        MoveResponse sendRequest(MoveRequest.Builder request) throws IOException;
    }

    private final DataFiles files;
    private final Source source;

    /** The source's stamp of each file from before its last complete copy. */
    private final Map<String, String> copiedStamps = new HashMap<>();

    private final AtomicLong copiedBytes = new AtomicLong();

    DirectoryCopier(DataFiles files, Source source) {
        this.files = files;
        this.source = source;
    }

    /** Thread-safe. */
    long getCopiedBytes() {
        return copiedBytes.get();
    }

    /** The directory is a durable and exact copy afterwards if the source has not changed during this call. */
    void runPass() throws IOException {
        NavigableMap<String, String> stamps = listSourceFiles();
        copiedStamps.keySet().retainAll(stamps.keySet());
        files.deleteOtherFiles(stamps.keySet());
        for (Map.Entry<String, String> file : stamps.entrySet()) {
            if (file.getValue().isEmpty() || !file.getValue().equals(copiedStamps.get(file.getKey()))) {
                copiedStamps.remove(file.getKey());
                if (copyFile(file.getKey())) {
                    copiedStamps.put(file.getKey(), file.getValue());
                }
            }
        }
        files.syncDirectories();
    }

    /** Makes the next pass compare the files whose paths {@code isChanged} accepts, because this side has changed them. */
    void forgetCopies(Predicate<String> isChanged) {
        copiedStamps.keySet().removeIf(isChanged);
    }

    private NavigableMap<String, String> listSourceFiles() throws IOException {
        NavigableMap<String, String> stamps = new TreeMap<>();
        List<FileEntry> page;
        do {
            page = source.sendRequest(MoveRequest.newBuilder().setListAfter(stamps.isEmpty() ? "" : stamps.lastKey()))
                    .getFilesList();
            page.forEach(entry -> stamps.put(entry.getPath(), entry.getStamp()));
        } while (!page.isEmpty());
        return stamps;
    }

    /** Returns false if the source has deleted the file. The next pass then deletes it here. */
    private boolean copyFile(String path) throws IOException {
        Path target = files.resolvePath(path);
        Files.createDirectories(target.getParent());
        try (FileChannel file = FileChannel.open(
                target, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            for (long offset = 0; ; offset += DataFiles.RANGE_SIZE_BYTES) {
                MoveResponse response = source.sendRequest(MoveRequest.newBuilder()
                        .setReadBlocks(BlockRequest.newBuilder()
                                .setPath(path)
                                .setOffset(offset)
                                .addAllDigests(DataFiles.computeDigests(file, offset))));
                if (!response.hasFileSize()) {
                    return false;
                }
                for (FileBlock block : response.getBlocksList()) {
                    ByteBuffer content =
                            block.getContent().asReadOnlyByteBuffer().slice();
                    while (content.hasRemaining()) {
                        file.write(content, block.getOffset() + content.position());
                    }
                    copiedBytes.addAndGet(content.position());
                }
                if (offset + DataFiles.RANGE_SIZE_BYTES >= response.getFileSize()) {
                    file.truncate(response.getFileSize()).force(true);
                    return true;
                }
                // One large write-back would delay the fsyncs of the other nodes on this disk.
                file.force(false);
            }
        }
    }
}
