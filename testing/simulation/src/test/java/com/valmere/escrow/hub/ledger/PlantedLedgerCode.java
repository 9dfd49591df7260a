package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.protocol.KeySum;
import com.valmere.escrow.protocol.wire.Report;

/** Code that a planted bug inserts into the ledger. It is in this package because it needs the ledger's internals. */
public final class PlantedLedgerCode {
    private PlantedLedgerCode() {}

    /** Ignores the start. A report that ends before the cursor would halt the ledger before the model saw its effect. */
    public static boolean reachesCursor(Report report, long cursor) {
        return report.getEndPosition() >= cursor;
    }

    /** Gives a store back the standby units that it spent in a cut, regardless of the oversell limit. */
    public static void renewStandby(Item item, Session session, KeySum sum) {
        long spentStandby = Math.min(sum.spent, -sum.standbyChange);
        if (spentStandby > 0 && session.acceptsGrants()) {
            session.changeSlice(item, spentStandby, spentStandby);
            session.getDirectives().addStandbyGrant(item.getKey(), spentStandby);
        }
    }
}
