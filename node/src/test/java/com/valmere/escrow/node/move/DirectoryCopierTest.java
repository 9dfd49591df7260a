package com.valmere.escrow.node.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.valmere.escrow.node.wire.BlockRequest;
import com.valmere.escrow.node.wire.MoveRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryCopierTest {
    private static final int GENERATION = 2;

    @TempDir
    private Path source;

    @TempDir
    private Path target;

    private final Random random = new Random(1);
    private final List<String> requestedPaths = new ArrayList<>();
    private MoveSource server;
    private DirectoryCopier copier;

    @BeforeEach
    void createCopier() {
        server = new MoveSource(source, ProcessRole.ACTIVE, () -> {});
        copier = new DirectoryCopier(new DataFiles(target), request -> {
            if (request.hasReadBlocks()) {
                requestedPaths.add(request.getReadBlocks().getPath());
            }
            return server.handleRequest(request.setGeneration(GENERATION).build());
        });
    }

    @Test
    void eachPassLeavesAnExactCopy() throws IOException {
        int[] sizes = {0, 1, DataFiles.BLOCK_SIZE_BYTES, DataFiles.RANGE_SIZE_BYTES, DataFiles.RANGE_SIZE_BYTES + 1};
        for (int pass = 0; pass < 20; pass++) {
            Path file = source.resolve("directory-" + random.nextInt(2)).resolve("file-" + random.nextInt(2));
            if (random.nextInt(4) > 0 || !Files.deleteIfExists(file)) {
                writeFile(file, sizes[random.nextInt(sizes.length)]);
            }

            copier.runPass();

            assertExactCopy();
        }
    }

    @Test
    void aLaterPassTransfersOnlyChangedBlocks() throws IOException {
        Files.setLastModifiedTime(writeFile(source.resolve("old"), 1_000), FileTime.fromMillis(0));
        Path log = writeFile(source.resolve("log"), DataFiles.RANGE_SIZE_BYTES + DataFiles.BLOCK_SIZE_BYTES);
        copier.runPass();
        long previousBytes = copier.getCopiedBytes();
        requestedPaths.clear();

        Files.write(log, new byte[7], StandardOpenOption.APPEND);
        copier.runPass();

        assertThat(copier.getCopiedBytes() - previousBytes).isEqualTo(7);
        assertThat(requestedPaths).containsOnly("log");
        assertExactCopy();
    }

    @Test
    void aWriteThatKeepsARecentModificationTimeIsCopied() throws IOException {
        FileTime time = FileTime.fromMillis(System.currentTimeMillis() + 60_000);
        Path file = Files.setLastModifiedTime(writeFile(source.resolve("log"), 100), time);
        copier.runPass();

        Files.setLastModifiedTime(writeFile(file, 100), time);
        copier.runPass();

        assertExactCopy();
    }

    @Test
    void anIncompleteCopyIsDiscardedAndACompleteOneKept() throws IOException {
        Path file = writeFile(target.resolve("archive/block"), 1);
        new MoveMarker(GENERATION, MoveMarker.State.COPIED).write(target);
        Standby.markDirectory(target, GENERATION);
        Standby.discardIncompleteCopy(target);
        assertThat(file).exists();

        Standby.markDirectory(target, GENERATION + 1);
        Standby.discardIncompleteCopy(target);

        assertThat(target).isEmptyDirectory();
    }

    @Test
    void theSourceRefusesACancelledMoveAndAPathOutsideItsDirectory() throws IOException {
        MoveRequest.Builder request = MoveRequest.newBuilder().setGeneration(GENERATION);
        assertThatIOException()
                .isThrownBy(() -> server.handleRequest(
                        request.setReadBlocks(BlockRequest.newBuilder().setPath("../file"))
                                .build()))
                .withMessageContaining("names no file");

        new MoveMarker(GENERATION, MoveMarker.State.CANCELLED).write(source);

        assertThatIOException()
                .isThrownBy(() -> server.handleRequest(request.setRetire(true).build()))
                .withMessageContaining("was cancelled");
    }

    private Path writeFile(Path file, int sizeBytes) throws IOException {
        byte[] content = new byte[sizeBytes];
        random.nextBytes(content);
        Files.createDirectories(file.getParent());
        return Files.write(file, content);
    }

    private void assertExactCopy() throws IOException {
        Set<String> paths = new DataFiles(source).listStamps().keySet();
        assertThat(new DataFiles(target).listStamps().keySet()).isEqualTo(paths);
        for (String path : paths) {
            assertThat(Files.mismatch(source.resolve(path), target.resolve(path)))
                    .as(path)
                    .isEqualTo(-1);
        }
    }
}
