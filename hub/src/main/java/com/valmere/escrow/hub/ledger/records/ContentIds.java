package com.valmere.escrow.hub.ledger.records;

import com.google.protobuf.BoolValue;
import com.valmere.escrow.hub.recordfile.RecordFile;
import com.valmere.escrow.hub.recordfile.RecordTable;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.protocol.Fingerprint;
import com.valmere.escrow.protocol.Keys;

/** Derives the ids of compensations from their content, so that a restored shard derives the same ones. */
final class ContentIds {
    /** Overrun ids are in {@code [2^48, 2^49)}: above those of {@link RecordIds}, and within a spreadsheet's 15 digits. */
    private static final long MIN_OVERRUN_ID = 1L << 48;

    private final RecordIds ids;
    private final RecordTable<BoolValue> usedIds;

    /** Changes at each restore, so that a later overrun never takes the id of a lost one. */
    private long salt;

    /** The salt of the latest restore's backup, which the lost ledger used. */
    private long lostSalt;

    ContentIds(RecordFile file, RecordIds ids) {
        this.ids = ids;
        this.usedIds = new RecordTable<>(file, "overruns", BoolValue.parser());
    }

    /** Returns an id that this ledger has not returned before. See {@link Records#addCompensation} for the parameters. */
    long createOverrunId(Compensation.Builder compensation, long soldTotal, boolean isReplayed) {
        // An account or a card has no total that tells a new overrun from an equal one which credits have repaid.
        boolean usesLostSalt = isReplayed && Keys.isItem(compensation.getKey());
        // The store is omitted: the one that is merged last reveals the overrun, and a resync can change that order.
        Fingerprint hash = new Fingerprint()
                .addLong(usesLostSalt ? lostSalt : salt)
                .addLong(compensation.getKey())
                .addLong(compensation.getQuantity())
                .addLong(soldTotal);
        while (true) {
            long id = ids.alignToShard(MIN_OVERRUN_ID + Math.floorMod(hash.getValue(), MIN_OVERRUN_ID));
            if (usedIds.find(Long.toString(id)) == null) {
                usedIds.put(Long.toString(id), BoolValue.of(true));
                return id;
            }
            hash.addLong(id);
        }
    }

    /** @param wasReplaying whether a store still replays an earlier restore, whose salt must then be kept */
    void replaceSalt(long newSalt, boolean wasReplaying) {
        if (!wasReplaying) {
            lostSalt = salt;
        }
        salt = newSalt;
    }

    void saveTo(LedgerImage.Builder image) {
        image.setOverrunIdSalt(salt).setLostOverrunIdSalt(lostSalt);
    }

    void restoreFrom(LedgerImage image) {
        salt = image.getOverrunIdSalt();
        lostSalt = image.getLostOverrunIdSalt();
    }
}
