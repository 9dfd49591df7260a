package com.valmere.escrow.admin.deployment;

import com.valmere.escrow.runtime.NodeId;

/** A region is a hub and the stores that prefer it. It has its hub's number. */
public final class Regions {
    private Regions() {}

    /** Assigns the stores to the regions round-robin. */
    public static int getDefaultRegion(int store) {
        return 1 + (store - 1) % NodeId.REPLICA_COUNT;
    }
}
