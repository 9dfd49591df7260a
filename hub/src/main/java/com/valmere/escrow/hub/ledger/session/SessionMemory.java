package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.hub.wire.SessionImage;
import java.util.function.LongConsumer;

/** Estimates of the memory that one store makes the shard use, for {@link StoreQuotas} and {@link ShardQuota}. */
public final class SessionMemory {
    private final DirectiveQueue directives;
    private final LongConsumer sizeListener;
    private long chargedSizeBytes;
    private long retainedSizeBytes;
    private long reservedSizeBytes;
    private long directiveGrowthBytes;

    /** @param sizeListener gets each change of {@link #getRetainedSizeBytes} */
    SessionMemory(DirectiveQueue directives, LongConsumer sizeListener) {
        this.directives = directives;
        this.sizeListener = sizeListener;
    }

    /** Returns what counts against the store's limit in {@link StoreQuotas}. */
    long getUsageBytes() {
        return chargedSizeBytes
                + reservedSizeBytes
                + (long) directives.getPending().size() * StoreQuotas.DIRECTIVE_SIZE_BYTES;
    }

    /** Returns what counts against the limit of {@link ShardQuota}. */
    long getRetainedSizeBytes() {
        return retainedSizeBytes;
    }

    void addRetainedSize(long sizeBytes) {
        retainedSizeBytes += sizeBytes;
        sizeListener.accept(sizeBytes);
    }

    /** Returns what reports may have added to the directives, beyond what they freed, since those exceeded their limit. */
    long getDirectiveGrowthBytes() {
        return directiveGrowthBytes;
    }

    void setDirectiveGrowthBytes(long sizeBytes) {
        directiveGrowthBytes = sizeBytes;
    }

    public void chargeBytes(long sizeBytes) {
        chargedSizeBytes += sizeBytes;
        addRetainedSize(sizeBytes);
    }

    /** Charges memory until the staged reports are taken. */
    public void reserveBytes(long sizeBytes) {
        reservedSizeBytes += sizeBytes;
    }

    void releaseReservation() {
        reservedSizeBytes = 0;
    }

    void saveTo(SessionImage.Builder image) {
        image.setChargedSizeBytes(chargedSizeBytes)
                .setReservedSizeBytes(reservedSizeBytes)
                .setDirectiveGrowthBytes(directiveGrowthBytes);
    }

    void restoreFrom(SessionImage image) {
        chargeBytes(image.getChargedSizeBytes());
        reservedSizeBytes = image.getReservedSizeBytes();
        directiveGrowthBytes = image.getDirectiveGrowthBytes();
    }
}
