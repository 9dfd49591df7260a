package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.ledger.common.Results;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.MissingRange;
import java.util.ArrayList;
import java.util.List;

/** Remembers the positions that a resync found in no log. Its merge moves the sessions past them, so no later run could find them. */
public final class MissingRangeList {
    private final Sessions sessions;
    private final List<MissingRange> ranges = new ArrayList<>();

    public MissingRangeList(Sessions sessions) {
        this.sessions = sessions;
    }

    public List<MissingRange> getRanges() {
        return ranges;
    }

    public CommandResult.Builder putRange(MissingRange range) {
        if (sessions.find(range.getStore()) == null) {
            return Results.of(CommandResult.Status.STATUS_NOT_FOUND);
        }
        ranges.removeIf(
                other -> other.getStore() == range.getStore() && other.getLastPosition() == range.getLastPosition());
        if (range.getAfterPosition() < range.getLastPosition()) {
            ranges.add(range);
        }
        return Results.ofOk();
    }

    public void saveTo(LedgerImage.Builder image) {
        image.addAllMissingRanges(ranges);
    }

    public void restoreFrom(LedgerImage image) {
        ranges.addAll(image.getMissingRangesList());
    }
}
