package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.wire.BackupSnapshot;
import com.valmere.escrow.replication.log.Lineage;
import com.valmere.escrow.replication.wire.EntryRange;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import org.jspecify.annotations.Nullable;

/** A snapshot's object, which lists its chunks. */
record StoredSnapshot(Name name, SnapshotManifest manifest, BackupSnapshot content) {
    /**
     * What a snapshot's key holds.
     *
     * @param sequence that of the first segment that was written after the snapshot's upload began
     */
    record Name(String key, long index, long sequence) {}

    @Nullable
    EntryRange findLastRange() {
        return Lineage.findRange(manifest.getLineageList(), manifest.getIndex());
    }
}
