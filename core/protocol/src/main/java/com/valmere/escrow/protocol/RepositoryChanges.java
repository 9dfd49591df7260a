package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.RepositoryChange;

/** The order of one shard's {@link RepositoryChange}s. The default instance precedes all. */
public final class RepositoryChanges {
    private RepositoryChanges() {}

    public static boolean isLater(RepositoryChange change, RepositoryChange other) {
        return change.getIncarnation() == other.getIncarnation()
                ? change.getNumber() > other.getNumber()
                : change.getIncarnation() > other.getIncarnation();
    }

    public static RepositoryChange selectLater(RepositoryChange first, RepositoryChange second) {
        return isLater(second, first) ? second : first;
    }
}
