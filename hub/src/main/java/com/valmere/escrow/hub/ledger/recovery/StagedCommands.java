package com.valmere.escrow.hub.ledger.recovery;

import com.valmere.escrow.hub.ledger.catalog.Catalog;
import com.valmere.escrow.hub.ledger.common.BackupState;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.ledger.common.RecentResults;
import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.wire.CommandFragment;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.StagedCommand;
import com.valmere.escrow.hub.wire.StagedCommandId;
import java.util.ArrayDeque;
import java.util.function.Function;

/**
 * The commands that run only once they are backed up, because stores would see an effect that no reset can undo: the index of a new
 * item, units or points that they can spend, a retirement, or a restart point. They run in log order, also at a restore, so a restored
 * shard repeats those effects.
 */
public final class StagedCommands {
    private static final long MAX_SIZE_BYTES = 64 << 20;

    private final Catalog catalog;
    private final BackupState backup;
    private final LedgerClock clock;
    private final ArrayDeque<StagedCommand> commands = new ArrayDeque<>();
    private final RecentResults results = new RecentResults();
    private long lastNumber;

    public StagedCommands(Catalog catalog, BackupState backup, LedgerClock clock) {
        this.catalog = catalog;
        this.backup = backup;
        this.clock = clock;
    }

    public boolean mustStage(LedgerCommand command) {
        if (!backup.isEnabled()) {
            return false;
        }
        if (command.hasRebuildStore()) {
            CommandFragment fragment = command.getRebuildStore().getFragment();
            return fragment.getIndex() + 1 >= fragment.getCount();
        }
        return switch (command.getKindCase()) {
            case RETIRE_STORE, ADJUST_ITEM, IMPORT_ITEMS, IMPORT_STOCK, IMPORT_ACCOUNTS, CREATE_LOST_ITEMS -> true;
            default -> createsItem(command);
        };
    }

    public boolean createsItem(LedgerCommand command) {
        return (command.hasPutItem() && catalog.findItem(command.getPutItem().getSku()) == null)
                || command.getImportItems().getRowsList().stream()
                        .anyMatch(row -> catalog.findItem(row.getSku()) == null);
    }

    /** A repeat of a staged request gets the id of the first. */
    public CommandResult.Builder stageCommand(LedgerCommand command) {
        long sizeBytes = 0;
        for (StagedCommand staged : commands) {
            if (command.getRequestId() != 0 && staged.getCommand().getRequestId() == command.getRequestId()) {
                return createPendingResult(staged.getId());
            }
            sizeBytes += staged.getSerializedSize();
        }
        if (backup.isStalled() || sizeBytes >= MAX_SIZE_BYTES) {
            return Results.ofUnavailable("the command must be backed up before it runs, and the backup has stalled");
        }
        StagedCommandId id = StagedCommandId.newBuilder()
                .setLedgerIndex(clock.getLedgerIndex())
                .setNumber(++lastNumber)
                .build();
        commands.addLast(
                StagedCommand.newBuilder().setId(id).setCommand(command).build());
        return createPendingResult(id);
    }

    private static CommandResult.Builder createPendingResult(StagedCommandId id) {
        return Results.of(CommandResult.Status.STATUS_PENDING).setStaged(id);
    }

    public boolean isEmpty() {
        return commands.isEmpty();
    }

    /** Passes the commands that were staged through {@code ledgerIndex} to {@code executor}. Returns whether there were any. */
    public boolean executeCommands(long ledgerIndex, Function<LedgerCommand, CommandResult.Builder> executor) {
        boolean hasExecuted = false;
        while (!commands.isEmpty() && commands.getFirst().getId().getLedgerIndex() <= ledgerIndex) {
            StagedCommand staged = commands.removeFirst();
            results.addResult(staged.getId().getNumber(), executor.apply(staged.getCommand()));
            hasExecuted = true;
        }
        return hasExecuted;
    }

    public CommandResult.Builder getResult(StagedCommandId id) {
        return results.findResult(id.getNumber())
                .orElseGet(() -> Results.ofUnavailable(
                        "the shard has no result of a command that was staged at index " + id.getLedgerIndex()));
    }

    public void saveTo(LedgerImage.Builder image) {
        image.setLastStagedNumber(lastNumber).addAllStagedCommands(commands).addAllStagedResults(results.getResults());
    }

    public void restoreFrom(LedgerImage image) {
        lastNumber = image.getLastStagedNumber();
        commands.addAll(image.getStagedCommandsList());
        results.restoreResults(image.getStagedResultsList());
    }
}
