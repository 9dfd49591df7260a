package com.valmere.escrow.hub.session;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.wire.Renewal;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.runtime.Timeouts;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The leases that a {@link RenewalServer} may extend without the ledger. A permit ends before its session can expire for silence, so
 * the session's timers need not see those renewals. The ledger's event loop writes the permits, and any thread may read them.
 */
public final class RenewalPermits {
    private record Permit(long minEpoch, long incarnation, long endTimeMs) {}

    private final Ledger ledger;
    private final Timeouts timeouts;
    private final Map<Integer, Permit> permitsByStore = new ConcurrentHashMap<>();

    RenewalPermits(Ledger ledger, Timeouts timeouts) {
        this.ledger = ledger;
        this.timeouts = timeouts;
        ledger.setUnrenewableStoreListener(permitsByStore::remove);
    }

    /** A store with a pending block gets no permit, because each renewal must deliver the block. */
    void updatePermit(StoreLink link, SessionView session) {
        if (ledger.hasPendingBlock(link.store) || ledger.isSuperseded()) {
            permitsByStore.remove(link.store);
            return;
        }
        // The answer to any probe lets a store begin a later epoch, so that epoch needs no report before a renewal
        // either.
        long minEpoch = session.getEpoch() + (session.getMode() == SessionMode.SESSION_MODE_PARTITIONED ? 1 : 0);
        long endTimeMs = link.silenceTimerStartMs + timeouts.sessionTimeoutMs() - timeouts.reportIntervalMs();
        permitsByStore.put(link.store, new Permit(minEpoch, ledger.getIncarnation(), endTimeMs));
    }

    void revokeAllPermits() {
        permitsByStore.clear();
    }

    /** Returns the longest lease that {@code request} may get at {@code nowMs}, or 0. */
    long getDurationMs(Renewal request, long nowMs) {
        Permit permit = permitsByStore.get(request.getStore());
        return permit != null
                        && permit.minEpoch() <= request.getEpoch()
                        && permit.incarnation() == request.getIncarnation()
                ? Math.clamp(permit.endTimeMs() - nowMs, 0, timeouts.leaseMs())
                : 0;
    }
}
