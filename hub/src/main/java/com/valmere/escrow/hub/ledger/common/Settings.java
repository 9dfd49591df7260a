package com.valmere.escrow.hub.ledger.common;

import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.LedgerSettings;
import com.valmere.escrow.hub.wire.ReclaimPolicy;

/** The operator's settings, which are replicated state so that every replica decides alike. */
public final class Settings {
    private static final long DEFAULT_FOUND_LIMIT = 12;
    private static final long DEFAULT_ROAMING_ALLOWANCE_CAP = 500;
    private static final long DEFAULT_STORE_MEMORY_LIMIT_BYTES = 256 << 20;
    private static final long DEFAULT_SHARD_MEMORY_LIMIT_BYTES = 4L << 30;

    private LedgerSettings values = LedgerSettings.newBuilder()
            .setRoamingAllowanceCap(DEFAULT_ROAMING_ALLOWANCE_CAP)
            .setStoreMemoryLimitBytes(DEFAULT_STORE_MEMORY_LIMIT_BYTES)
            .setShardMemoryLimitBytes(DEFAULT_SHARD_MEMORY_LIMIT_BYTES)
            .setSendsCompensationNotices(false)
            .setFoundLimit(DEFAULT_FOUND_LIMIT)
            .setReclaimPolicy(ReclaimPolicy.RECLAIM_POLICY_FULL)
            .build();
    private long allowanceCapToken;
    private long reclaimPolicyToken;
    private long storeMemoryLimitToken;
    private long shardMemoryLimitToken;
    private long foundLimitToken;

    public LedgerSettings getValues() {
        return values;
    }

    /** Changes the fields that are present in {@code changes}, unless a higher fencing token has written them. */
    public void update(LedgerSettings changes, long fencingToken) {
        LedgerSettings.Builder updated = values.toBuilder();
        if (changes.hasRoamingAllowanceCap() && fencingToken >= allowanceCapToken) {
            updated.setRoamingAllowanceCap(changes.getRoamingAllowanceCap());
            allowanceCapToken = fencingToken;
        }
        if (changes.hasReclaimPolicy() && fencingToken >= reclaimPolicyToken) {
            updated.setReclaimPolicy(changes.getReclaimPolicy());
            reclaimPolicyToken = fencingToken;
        }
        if (changes.hasStoreMemoryLimitBytes() && fencingToken >= storeMemoryLimitToken) {
            updated.setStoreMemoryLimitBytes(changes.getStoreMemoryLimitBytes());
            storeMemoryLimitToken = fencingToken;
        }
        if (changes.hasShardMemoryLimitBytes() && fencingToken >= shardMemoryLimitToken) {
            updated.setShardMemoryLimitBytes(changes.getShardMemoryLimitBytes());
            shardMemoryLimitToken = fencingToken;
        }
        if (changes.hasFoundLimit() && fencingToken >= foundLimitToken) {
            updated.setFoundLimit(changes.getFoundLimit());
            foundLimitToken = fencingToken;
        }
        if (changes.hasSendsCompensationNotices()) {
            updated.setSendsCompensationNotices(changes.getSendsCompensationNotices());
        }
        values = updated.build();
    }

    public void saveTo(LedgerImage.Builder image) {
        image.setSettings(values)
                .setFoundLimitToken(foundLimitToken)
                .setShardMemoryLimitToken(shardMemoryLimitToken)
                .setAllowanceCapToken(allowanceCapToken)
                .setReclaimPolicyToken(reclaimPolicyToken)
                .setStoreMemoryLimitToken(storeMemoryLimitToken);
    }

    public void restoreFrom(LedgerImage image) {
        values = values.toBuilder().mergeFrom(image.getSettings()).build();
        storeMemoryLimitToken = image.getStoreMemoryLimitToken();
        allowanceCapToken = image.getAllowanceCapToken();
        reclaimPolicyToken = image.getReclaimPolicyToken();
        shardMemoryLimitToken = image.getShardMemoryLimitToken();
        foundLimitToken = image.getFoundLimitToken();
    }

    public boolean forbidsOversell() {
        return getReclaimPolicy() == ReclaimPolicy.RECLAIM_POLICY_NONE;
    }

    public long getFoundLimit() {
        return values.getFoundLimit();
    }

    public long getRoamingAllowanceCap() {
        return values.getRoamingAllowanceCap();
    }

    public ReclaimPolicy getReclaimPolicy() {
        return values.getReclaimPolicy();
    }

    public long getStoreMemoryLimitBytes() {
        return values.getStoreMemoryLimitBytes();
    }
}
