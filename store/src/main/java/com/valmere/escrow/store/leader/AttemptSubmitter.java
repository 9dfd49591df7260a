package com.valmere.escrow.store.leader;

import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.store.allowances.AllowanceTable;
import com.valmere.escrow.store.link.Committer;
import com.valmere.escrow.store.link.HubLink;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.StoreCommand;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Commits an attempt, with what only the leader knows: lapsed leases, suspended sessions, merged positions and the roaming allowance. */
record AttemptSubmitter(StoreState state, Committer committer, HubLink link, AllowanceTable allowances) {
    CompletableFuture<Result> submitAttempt(Attempt attempt) {
        link.expireLeases();
        return committer.submitCommand(StoreCommand.newBuilder()
                .setRestartPosition(state.getRestartPoint().getPosition())
                .setAttempt(addCheckedPosition(addMergedPositions(addSuspendedShards(addAllowance(attempt))))));
    }

    private Attempt addCheckedPosition(Attempt attempt) {
        return attempt.getIsSpeculative()
                ? attempt
                : attempt.toBuilder()
                        .setCheckedPosition(state.getLog().getPosition())
                        .build();
    }

    Attempt addMergedPositions(Attempt attempt) {
        if (!attempt.getRequest().getHasGoodsInHand() || !state.supports(FormatFeature.COUNT_DIFFERENCES)) {
            return attempt;
        }
        Attempt.Builder extended = attempt.toBuilder().clearMergedPositions();
        for (int shard = 1; shard <= state.getShardCount(); shard++) {
            extended.addMergedPositions(link.getMergedPosition(shard));
        }
        return extended.build();
    }

    private Attempt addSuspendedShards(Attempt attempt) {
        List<Integer> shards = link.listSuspendedShards();
        return shards.isEmpty()
                ? attempt
                : attempt.toBuilder().addAllSuspendedShards(shards).build();
    }

    private Attempt addAllowance(Attempt attempt) {
        long accountKey = attempt.getRequest().getAccountKey();
        if (attempt.getRequest().getRedeemPoints() == 0 || link.getMode() != Mode.PARTITIONED) {
            return attempt;
        }
        return attempt.toBuilder()
                .setAllowance(allowances.getAllowance(accountKey))
                .setAllowanceIndex(allowances.getLedgerIndex(state.getShard(accountKey)))
                .build();
    }
}
