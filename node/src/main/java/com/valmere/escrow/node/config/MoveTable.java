package com.valmere.escrow.node.config;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.Checksums;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * Every move of a hub node so far, in order, as the certificate authority has signed it. The longer of two tables is the newer.
 * Nodes pass it on, so it reaches a node that was down or cut off during a move.
 */
public record MoveTable(List<Move> moves, byte[] signature) {
    public static final MoveTable EMPTY = new MoveTable(List.of(), new byte[0]);

    /** @param generation that of the new process's certificate. It revokes all lower ones. */
    public record Move(String node, int generation, Address from, Address to) {}

    /** Nothing verifies the signature when a node starts, because that needs the certificate which the table selects. */
    record LearnedTable(MoveTable table, int checksum) {}

    public MoveTable {
        moves = List.copyOf(moves);
    }

    /** Returns the file that {@code host export} writes. */
    public static Path getFile(Path credentialsFile) {
        return credentialsFile.resolveSibling("moves.json");
    }

    /** Returns the file that the node writes. It is separate, so that installing an older export cannot undo a move. */
    public static Path getLearnedFile(Path credentialsFile) {
        return credentialsFile.resolveSibling("learned-moves.json");
    }

    public static MoveTable readIfExists(Path file) throws IOException {
        return Files.exists(file) ? ConfigFiles.readJson(file, MoveTable.class) : EMPTY;
    }

    /** Returns the newer of a node's two files, or the exported one, whose signature follows a new authority. */
    public static MoveTable readNewest(Path credentialsFile) throws IOException {
        MoveTable exported = readIfExists(getFile(credentialsFile));
        try {
            MoveTable learned = readLearned(credentialsFile);
            return learned.moves.size() > exported.moves.size() ? learned : exported;
        } catch (IOException e) {
            // Peers send the table again. But a process that has taken over would first become a standby without it.
            Path predecessorFile = Predecessor.getFile(credentialsFile);
            if (Files.exists(predecessorFile)
                    && !exported.hasCommitted(ConfigFiles.readJson(predecessorFile, Predecessor.class))) {
                throw new IOException(e.getMessage() + ". Export this host's files again, and install them.", e);
            }
            LoggerFactory.getLogger(MoveTable.class).warn("ignoring the learned moves: {}", e.getMessage());
            return exported;
        }
    }

    /** Writes this table as the learned file, unless that is intact and at least as new. */
    public void saveAsLearned(Path credentialsFile) throws IOException {
        int savedMoveCount;
        try {
            savedMoveCount = readLearned(credentialsFile).moves.size();
        } catch (IOException _) {
            savedMoveCount = 0;
        }
        if (moves.size() > savedMoveCount) {
            ConfigFiles.writeJson(getLearnedFile(credentialsFile), new LearnedTable(this, computeChecksum()));
        }
    }

    private static MoveTable readLearned(Path credentialsFile) throws IOException {
        Path file = getLearnedFile(credentialsFile);
        if (!Files.exists(file)) {
            return EMPTY;
        }
        LearnedTable learned = ConfigFiles.readJson(file, LearnedTable.class);
        if (learned.checksum != learned.table.computeChecksum()) {
            throw new IOException(file + ": the checksum does not match");
        }
        return learned.table;
    }

    private int computeChecksum() {
        return Checksums.computeChecksum(
                ByteString.copyFromUtf8(formatSignedText(moves)).concat(ByteString.copyFrom(signature)));
    }

    private boolean hasCommitted(Predecessor predecessor) {
        return moves.stream()
                .anyMatch(
                        move -> move.from.equals(predecessor.address()) && move.generation == predecessor.generation());
    }

    public static String formatSignedText(List<Move> moves) {
        return moves.stream()
                .map(move -> move.node + " " + move.generation + " " + move.from + " " + move.to + "\n")
                .collect(Collectors.joining("", "escrow move table 1\n", ""));
    }

    public Map<NodeId, Integer> computeMinGenerations() {
        return moves.stream().collect(Collectors.toMap(move -> NodeId.parse(move.node), Move::generation, Math::max));
    }

    public int findGeneration(NodeId node) {
        return computeMinGenerations().getOrDefault(node, 0);
    }

    /** Follows the moves from {@code addresses}. An address that no move has left, such as a proxy's, stays. */
    public Map<NodeId, Address> applyMoves(Map<NodeId, Address> addresses) {
        Map<NodeId, Address> result = new HashMap<>(addresses);
        moves.forEach(move -> result.replace(NodeId.parse(move.node), move.from, move.to));
        return result;
    }
}
