package com.valmere.escrow.simulation.model;

import static com.valmere.escrow.simulation.model.Promise.CAUSE;
import static com.valmere.escrow.simulation.model.Promise.P3;

import com.valmere.escrow.hub.wire.FeedEntry.AppliedImport.Subject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks that a confirmed block stops every connected store, and that only a block causes such a refusal. */
final class BlockModel {
    private final History history;
    private final List<ShardModel> shards;

    /** For each open sale, the blocks that had a receipt when it was first sent. */
    private final Map<TillOperation, List<TillOperation>> blocksBySale = new HashMap<>();

    BlockModel(History history, List<ShardModel> shards) {
        this.history = history;
        this.shards = shards;
    }

    /** Requires every operation's outcome. */
    boolean isBlocked(Key key) {
        return !history.findOperations(block -> block.isAccepted() && block.blocksKey(key) && !isRemoved(block))
                .isEmpty();
    }

    /**
     * Returns whether a signup has removed the accepted {@code block}, because the shard had merged it before. An import keeps it.
     *
     * @param creation the first step that has the block's account
     */
    static boolean isRemovedBy(TillOperation block, LedgerStep creation) {
        return !creation.hasImport(Subject.SUBJECT_ACCOUNTS)
                && creation.getSession(block.store).getMergedPosition() >= block.getPosition();
    }

    private boolean isRemoved(TillOperation block) {
        if (block.type != TillOperation.OperationKind.ACCOUNT_BLOCK) {
            return false;
        }
        Key account = Key.ofAccount((String) block.body.get("account"));
        return shards.stream()
                .flatMap(shard -> shard.getSteps().stream())
                .filter(step -> !step.getState(account).isParked())
                .findFirst()
                .filter(creation -> isRemovedBy(block, creation))
                .isPresent();
    }

    void recordRequest(TillOperation operation) {
        if (operation.type == TillOperation.OperationKind.SALE) {
            blocksBySale.put(
                    operation,
                    operation.getRequestedChanges().stream()
                            .filter(change ->
                                    change.quantity() < 0 && change.key().kind() != Key.Kind.ITEM)
                            .flatMap(
                                    change -> history
                                            .findOperations(
                                                    block -> block.isAccepted() && block.blocksKey(change.key()))
                                            .stream())
                            .toList());
        }
    }

    /** @param isLeaseSafe whether a lease ends before the hubs take its store for cut off */
    void checkOutcome(TillOperation operation, boolean isLeaseSafe) {
        for (TillOperation block :
                Objects.requireNonNullElse(blocksBySale.remove(operation), List.<TillOperation>of())) {
            boolean isConnected = operation.getText("mode").equals("connected");
            P3.check(
                    operation.isRefused()
                            || !isConnected
                            || isRemoved(block)
                            || (block.store != operation.store && (block.isPartitioned() || !isLeaseSafe)),
                    "%s was accepted after %s",
                    operation,
                    block);
        }
        if (operation.isRefused() && operation.getText("code").matches("(account|gift_card)_blocked")) {
            CAUSE.check(
                    operation.getRequestedChanges().stream().anyMatch(change -> history.mayBeBlocked(change.key())),
                    "no block precedes %s",
                    operation);
        }
    }
}
