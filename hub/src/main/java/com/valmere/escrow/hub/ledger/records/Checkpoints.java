package com.valmere.escrow.hub.ledger.records;

import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.wire.Checkpoint;
import com.valmere.escrow.hub.wire.CheckpointPart;
import com.valmere.escrow.hub.wire.CheckpointsImage;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.PositionsByStore;

/** Holds the audit checkpoint. It replaces history that is then deleted, so it is replicated like a balance. */
public final class Checkpoints {
    private CheckpointsImage image = CheckpointsImage.getDefaultInstance();

    public static PositionsByStore getDeletablePositions(Checkpoint checkpoint) {
        return checkpoint.hasDeletablePositions() ? checkpoint.getDeletablePositions() : checkpoint.getPositions();
    }

    public Checkpoint getCurrent() {
        return image.getCurrent();
    }

    public CheckpointsImage getImage() {
        return image;
    }

    public void restore(CheckpointsImage restoredImage) {
        image = restoredImage;
    }

    public CommandResult.Builder addPart(CheckpointPart part) {
        CheckpointsImage.Builder builder = image.toBuilder();
        if (part.getIndex() == 0) {
            builder.setStagedAttemptId(part.getAttemptId()).clearStagedPages();
        }
        if (part.getAttemptId() != builder.getStagedAttemptId()
                || part.getIndex() != builder.getStagedPagesCount()
                || (part.hasCommit()
                        && part.getCommit().getNumber() != getCurrent().getNumber() + 1)) {
            return Results.ofConflict("another checkpoint was saved at the same time");
        }
        if (part.hasCommit()) {
            Checkpoint checkpoint = part.getCommit().toBuilder()
                    .addAllSumPages(builder.getStagedPagesList())
                    .build();
            builder.clear().setCurrent(checkpoint);
        } else {
            builder.addStagedPages(part.getSumPage());
        }
        image = builder.build();
        return Results.ofOk();
    }
}
