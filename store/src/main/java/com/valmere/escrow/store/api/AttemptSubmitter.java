package com.valmere.escrow.store.api;

import com.valmere.escrow.store.directory.AllowanceDirectory;
import com.valmere.escrow.store.link.Committer;
import com.valmere.escrow.store.link.HubLink;
import com.valmere.escrow.store.state.Result;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.StoreCommand;
import java.util.concurrent.CompletableFuture;

/** Commits an attempt, with what only the leader knows: whether a lease has lapsed, and the roaming allowance. */
record AttemptSubmitter(StoreState state, Committer committer, HubLink link, AllowanceDirectory directory) {
    CompletableFuture<Result> submitAttempt(Attempt.Builder attempt) {
        link.expireLeases();
        EncodedRequest request = attempt.getRequest();
        if (request.getRedeemPoints() > 0) {
            int shard = state.getShard(request.getAccountKey());
            if (link.mayBePartitioned(shard)) {
                attempt.setAllowance(directory.getAllowance(request.getAccountKey()))
                        .setDirectoryIndex(directory.getLedgerIndex(shard));
            }
        }
        return committer.submitCommand(StoreCommand.newBuilder().setAttempt(attempt));
    }
}
