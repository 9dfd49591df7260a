package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.store.state.StoreState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the format version of the leader's commands. A store moves to a version once its three nodes and all shards
 * support it, and never moves back. Soft state, for one term of leadership.
 */
final class VersionSelector {
    private static final Logger LOGGER = LoggerFactory.getLogger(VersionSelector.class);

    private final Replica<?> replica;
    private final StoreState state;

    /** {@link FormatVersion#NONE} until the shard's first reply. */
    private final int[] shardVersions;

    private boolean hasRestoredShard;

    VersionSelector(Replica<?> replica, StoreState state) {
        this.replica = replica;
        this.state = state;
        this.shardVersions = new int[state.getShardCount()];
    }

    /** Records the shard's version, and returns false if that shard cannot read this store's reports. */
    boolean admitReply(Reply reply) {
        int version = Math.max(FormatVersion.V1, reply.getFormatVersion());
        boolean isAdmitted = version >= state.getFormatVersion();
        if (!isAdmitted && version != shardVersions[reply.getShard() - 1]) {
            LOGGER.error(
                    "shard {} has format version {}, below this store's {}; the session is partitioned until all three nodes of the shard are upgraded",
                    reply.getShard(),
                    version,
                    state.getFormatVersion());
        }
        shardVersions[reply.getShard() - 1] = version;
        hasRestoredShard |= reply.getIncarnation() != 0;
        return isAdmitted;
    }

    boolean isUpgradeDue() {
        return state.getFormatVersion() != FormatVersion.NONE && selectVersion() > state.getFormatVersion();
    }

    int selectVersion() {
        int stateVersion = state.getFormatVersion();
        if (stateVersion == FormatVersion.CURRENT) {
            return stateVersion;
        }
        int version = FormatVersion.selectVersion(stateVersion, replica.getGroupFormatVersion());
        for (int shardVersion : shardVersions) {
            // A new store commits at the first reply, so it cannot wait for those of the other shards.
            if (shardVersion != FormatVersion.NONE || stateVersion != FormatVersion.NONE) {
                // The hubs are upgraded first, and serve no store below version 3.
                version = Math.min(version, shardVersion == FormatVersion.NONE ? FormatVersion.V3 : shardVersion);
            }
        }
        // The shards must first merge what the store has recorded under the earlier stock rules.
        // A restored shard merges nothing before the store's reset, which needs version 4.
        if (stateVersion != FormatVersion.NONE && state.getMode() != Mode.CONNECTED && !hasRestoredShard) {
            version = Math.min(version, FormatVersion.V3);
        }
        return Math.max(stateVersion, version);
    }
}
