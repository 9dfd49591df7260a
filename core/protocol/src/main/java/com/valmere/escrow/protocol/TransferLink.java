package com.valmere.escrow.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Pairs one store's write-off with another's delivery. It repeats the request's {@code reference}, because a void and the
 * booking of a pending line keep only the operation.
 */
public record TransferLink(int otherStore, String reference) {
    /** Leaves {@code hash} unchanged without a link, so that an operation of an earlier format keeps its fingerprint. */
    public static Fingerprint addLink(Fingerprint hash, @Nullable TransferLink link) {
        return link == null ? hash : hash.addLong(link.otherStore).addText(link.reference);
    }
}
