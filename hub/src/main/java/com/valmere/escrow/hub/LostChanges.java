package com.valmere.escrow.hub;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.wire.Adjustment;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.replication.AbandonedBranch;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.UnavailableException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Names the changes that a fork of this node's shard has lost, and that neither a store nor a repository has. */
final class LostChanges {
    /** Keeps the finding below the size limit of a message. */
    private static final int MAX_LISTED_COUNT = 5_000;

    private LostChanges() {}

    /** Fails with a description of the lost changes, if there are any. Call it on the replica's event loop. */
    static CompletableFuture<Void> requireNoLostChanges(Replica<?> replica) {
        return replica.readAbandonedBranches(command -> describeCommand(command).isPresent())
                .thenAccept(branches -> {
                    List<String> findings = branches.stream()
                            .filter(branch ->
                                    !branch.isComplete() || !branch.commands().isEmpty())
                            .map(LostChanges::describeBranch)
                            .toList();
                    if (!findings.isEmpty()) {
                        throw new UnavailableException(
                                "its shard has forked, and lacks requests that may have been acknowledged. "
                                        + String.join(" ", findings)
                                        + " Repeat those that succeeded, as after a restore from an old copy, and then delete this node's preserved/");
                    }
                });
    }

    private static String describeBranch(AbandonedBranch branch) {
        List<String> changes = new ArrayList<>();
        if (!branch.isComplete()) {
            changes.add("requests that cannot be listed, because the log is compacted or unreadable");
        }
        branch.commands().stream()
                .limit(MAX_LISTED_COUNT)
                .forEach(command -> changes.add(describeCommand(command).orElseThrow()));
        if (branch.commands().size() > MAX_LISTED_COUNT) {
            changes.add((branch.commands().size() - MAX_LISTED_COUNT) + " later requests");
        }
        return branch.path() + " has: " + String.join("; ", changes) + ".";
    }

    private static Optional<String> describeCommand(ByteString bytes) {
        try {
            LedgerCommand command = LedgerCommand.parseFrom(bytes);
            return Optional.ofNullable(describeChange(command))
                    .map(change -> change + " at " + Instant.ofEpochMilli(command.getTimeMs()));
        } catch (InvalidProtocolBufferException _) {
            return Optional.of("a malformed command");
        }
    }

    /** Returns null for a command that the system repeats by itself, or that only prepares another one. */
    private static @Nullable String describeChange(LedgerCommand command) {
        Adjustment adjustment = command.getAdjustItem();
        return switch (command.getKindCase()) {
            case ADJUST_ITEM ->
                "an adjustment of item " + adjustment.getSku() + " by " + adjustment.getQuantity() + " with key "
                        + adjustment.getIdempotencyKey();
            case PUT_ITEM -> "a change of item " + command.getPutItem().getSku();
            case IMPORT_ITEMS -> "an import of " + command.getImportItems().getRowsCount() + " products";
            case IMPORT_ACCOUNTS ->
                "an import of " + command.getImportAccounts().getKeysCount() + " accounts or gift cards";
            case IMPORT_DEMAND -> "an import of " + command.getImportDemand().getSkusCount() + " demand rows";
            case IMPORT_STOCK -> "an import of " + command.getImportStock().getSkusCount() + " stock rows";
            case UPDATE_SETTINGS -> "a change of the settings";
            case UPDATE_ACTION ->
                "a change of the state of external action "
                        + command.getUpdateAction().getId();
            case OPEN_STORE -> "the opening of store " + command.getOpenStore().getStore();
            case RETIRE_STORE ->
                "the retirement of store " + command.getRetireStore().getStore();
            case REBUILD_STORE -> "a rebuild or salvage of a store";
            default -> null;
        };
    }
}
