package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.ledger.table.Quantities;

/**
 * What partitioned stores hold of one key.
 *
 * @param held their whole slices
 * @param exclusive their exclusive parts
 * @param reclaimable the exclusive parts of the stores whose reclaim delay has passed
 */
public record PartitionedSlices(long held, long exclusive, long reclaimable) {
    static final PartitionedSlices NONE = new PartitionedSlices(0, 0, 0);

    /** Adds the slice of the partitioned {@code session}, multiplied by {@code sign}. */
    PartitionedSlices addSlice(Escrow escrow, Session session, int sign) {
        long exclusiveChange = sign * escrow.getExclusive(session);
        return new PartitionedSlices(
                Quantities.add(held, sign * escrow.getHeld(session)),
                Quantities.add(exclusive, exclusiveChange),
                Quantities.add(reclaimable, session.isReclaimable() ? exclusiveChange : 0));
    }
}
