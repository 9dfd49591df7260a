package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.wire.CompensationCopy;
import com.valmere.escrow.store.wire.SessionSnapshot;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What one shard has decided about the store's cuts. It spans incarnations, because a restore can lose those decisions. */
public final class CompensationLog {
    private final Set<CompensationCopy> copies;
    private long settledPosition;

    CompensationLog(SessionSnapshot snapshot) {
        this.copies = new LinkedHashSet<>(snapshot.getCompensationsList());
        this.settledPosition = snapshot.getSettledPosition();
    }

    /** Returns the position through which the shard has closed the store's claims, and the store has their compensations. */
    public long getSettledPosition() {
        return settledPosition;
    }

    /** Returns the compensations that a shard can lack if it has merged {@code mergedPosition}, oldest first. */
    public List<CompensationCopy> listCopiesFrom(long mergedPosition) {
        return copies.stream()
                .filter(copy -> copy.getMergedPosition() >= mergedPosition)
                .toList();
    }

    /** Idempotent, because a restored shard repeats its pending directives. */
    void addCopy(CompensationCopy copy) {
        copies.add(copy);
    }

    void markSettled(long position) {
        settledPosition = Math.max(settledPosition, position);
    }

    /** The backup includes the events through {@code logStartPosition}, and so each compensation that preceded their merge. */
    void expireCopies(long logStartPosition) {
        copies.removeIf(copy -> copy.getMergedPosition() < logStartPosition);
    }

    void saveTo(SessionSnapshot.Builder snapshot) {
        snapshot.addAllCompensations(copies).setSettledPosition(settledPosition);
    }
}
