package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.BeginIncarnation;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.runtime.NodeContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins an incarnation after a store has shown that the shard was rolled back, if the shard has passed the fence. It then has
 * everything that a restore from the repository would have. Confined to the event loop.
 */
final class LostReportsRepairer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LostReportsRepairer.class);

    /** Bounds how often a faulty store can make all others reset their sessions. */
    private static final long MIN_INTERVAL_MS = Duration.ofMinutes(10).toMillis();

    private final NodeContext context;
    private final Ledger ledger;
    private final Function<LedgerCommand, CompletableFuture<CommandResult>> submitter;
    private long nextRepairTimeMs = Long.MIN_VALUE;

    LostReportsRepairer(
            NodeContext context, Ledger ledger, Function<LedgerCommand, CompletableFuture<CommandResult>> submitter) {
        this.context = context;
        this.ledger = ledger;
        this.submitter = submitter;
    }

    void repairIfDue(LogUploader uploader) {
        int store = ledger.getLostReportsStore();
        long nowMs = context.loop().getMonotonicTimeMs();
        if (store == 0 || uploader.findRepository() == null || nowMs < nextRepairTimeMs) {
            return;
        }
        nextRepairTimeMs = nowMs + MIN_INTERVAL_MS;
        LOGGER.warn(
                "Store {} has received a later state of shard {}, so a disk was rolled back, or that store is faulty. The"
                        + " shard has every entry of its backup, and makes the stores report the rest again",
                store,
                context.id().group());
        submitter
                .apply(LedgerCommand.newBuilder()
                        .setBeginIncarnation(BeginIncarnation.newBuilder()
                                .setMaxPreviousIncarnation(ledger.getIncarnation())
                                .setBackedUpIndex(uploader.getBackedUpIndex()))
                        .build())
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        nextRepairTimeMs = nowMs;
                    }
                });
    }
}
