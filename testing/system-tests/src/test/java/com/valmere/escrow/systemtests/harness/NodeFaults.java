package com.valmere.escrow.systemtests.harness;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.api.NodeStatus;
import com.valmere.escrow.runtime.NodeId;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Damages the data directories of a chain's nodes. A node must be stopped, unless a method says otherwise. */
public final class NodeFaults {
    /** Past the header of a log segment, a manifest or a snapshot image, but within the shortest of them. */
    private static final int FLIPPED_BYTE_OFFSET = 30;

    private final TestChain chain;

    public NodeFaults(TestChain chain) {
        this.chain = chain;
    }

    public Path getDataDirectory(NodeId node) {
        return chain.getCluster()
                .getDirectory()
                .getDataDirectory(chain.getClient().getDeployment().getNode(node));
    }

    /** Returns the files of {@code directory} in a node's data directory whose names match {@code glob}, sorted. */
    public List<Path> findFiles(NodeId node, String directory, String glob) throws IOException {
        Path parent = getDataDirectory(node).resolve(directory);
        try (Stream<Path> files = Files.list(parent)) {
            return files.filter(file -> parent.getFileSystem()
                            .getPathMatcher("glob:" + glob)
                            .matches(file.getFileName()))
                    .sorted()
                    .toList();
        }
    }

    public void flipBit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[FLIPPED_BYTE_OFFSET] ^= 1;
        Files.write(file, bytes);
    }

    /** Zeroes the end of the last log record, as a power loss in the middle of its write does. */
    public void tearLogTail(NodeId node) throws IOException {
        for (Path segment : findFiles(node, "raft-log", "*.log").reversed()) {
            byte[] bytes = Files.readAllBytes(segment);
            int end = bytes.length;
            while (bytes[end - 1] == 0) {
                end--;
            }
            if (end > FLIPPED_BYTE_OFFSET) {
                Arrays.fill(bytes, end - 5, end, (byte) 0);
                Files.write(segment, bytes);
                return;
            }
        }
    }

    /** Makes every write of a running node fail, as on a full disk, and waits until the node has halted. */
    public void refuseWrites(NodeId node) throws IOException {
        runCommand(
                "prlimit", "--fsize=0", "--pid", String.valueOf(getStatus(node).pid()));
        waitUntilAsserted(() -> assertThat(getStatus(node).pid()).isNull());
    }

    /** Copies with modification times, as a backup tool does. Files that exist in {@code target} keep their inodes. */
    public void copyDirectory(Path source, Path target) throws IOException {
        runCommand("cp", "-Rp", source + "/.", target.toString());
    }

    public boolean isReady(NodeId node) {
        return isSuccessful(node, "/readyz");
    }

    public void waitUntilListening(List<NodeId> nodes) {
        waitUntilAsserted(() -> assertThat(nodes).allMatch(node -> isSuccessful(node, "/healthz")));
    }

    public void waitUntilReady(List<NodeId> nodes) {
        waitUntilAsserted(() -> assertThat(nodes).allMatch(this::isReady));
    }

    private boolean isSuccessful(NodeId node, String path) {
        return chain.getClient()
                .probeNode(chain.getClient().getDeployment().getNode(node), path)
                .filter(response -> response.status() == 200)
                .isPresent();
    }

    private NodeStatus getStatus(NodeId node) {
        return chain.getCluster().getStatuses(chain.getClient()).stream()
                .filter(status -> status.id().equals(node.toString()))
                .findFirst()
                .orElseThrow();
    }

    private static void runCommand(String... command) throws IOException {
        try {
            assertThat(new ProcessBuilder(command).inheritIO().start().waitFor())
                    .as("exit code of %s", List.of(command))
                    .isZero();
        } catch (InterruptedException e) {
            throw new InterruptedIOException("interrupted while running " + command[0]);
        }
    }
}
