package com.valmere.escrow.hub.ledger.session;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.ledger.common.BackupState;
import com.valmere.escrow.hub.ledger.common.LedgerClock;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.ReconnectionImage;
import com.valmere.escrow.protocol.FormatFeature;
import com.valmere.escrow.protocol.wire.CompensationCopies;
import com.valmere.escrow.protocol.wire.Directive;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Lets a restored shard tell which stores the lost ledger can have served, although neither grants nor merges wait for the backup.
 *
 * <p>A store is <em>inactive</em> from its opening, or the expiry of its session, until it reconnects. That reconnection is
 * <em>confirmed</em> once the repository has it, or a <em>witness</em> has acknowledged its index. A witness is another store that is
 * live and confirmed, so a restore awaits it, and its reset reveals a lost reconnection. An unconfirmed store gets no gift card.
 */
public final class Reconnections {
    private static final int WITNESS_COUNT = 3;

    private final Sessions sessions;
    private final BackupState backup;
    private final LedgerClock clock;
    private final BitSet inactiveStores = new BitSet();
    private final SortedMap<Integer, Long> unconfirmedIndexByStore = new TreeMap<>();
    private long lastIndex;

    public Reconnections(Sessions sessions, BackupState backup, LedgerClock clock) {
        this.sessions = sessions;
        this.backup = backup;
        this.clock = clock;
    }

    boolean isInactive(int store) {
        return inactiveStores.get(store);
    }

    /**
     * Has no effect while the backup is stalled, so that a link which flaps in an outage needs no witness. A store with an open claim
     * stays active, because it may receive a compensation that the backup lacks.
     */
    void deactivateIfPartitioned(Session session) {
        if (!session.isLive() && !session.hasOpenClaims() && !backup.isStalled()) {
            inactiveStores.set(session.getStore());
            unconfirmedIndexByStore.remove(session.getStore());
        }
    }

    /** Call it when the lost ledger may have served any store. It counts as their reconnection, which another restore may lose too. */
    void activateAll() {
        if (!inactiveStores.isEmpty() && backup.isEnabled()) {
            lastIndex = clock.getLedgerIndex();
        }
        inactiveStores.clear();
    }

    /** Call it before the merge of the backlog that begins an epoch. */
    public void recordReconnection(Session session) {
        if (isInactive(session.getStore()) && backup.isEnabled()) {
            lastIndex = clock.getLedgerIndex();
            unconfirmedIndexByStore.put(session.getStore(), lastIndex);
        }
        inactiveStores.clear(session.getStore());
    }

    public boolean isConfirmed(Session session) {
        return !isInactive(session.getStore()) && !unconfirmedIndexByStore.containsKey(session.getStore());
    }

    public boolean hasUnconfirmedStore() {
        return !unconfirmedIndexByStore.isEmpty();
    }

    public void confirmThrough(long ledgerIndex) {
        unconfirmedIndexByStore.values().removeIf(index -> index <= ledgerIndex);
    }

    /** Returns the value of {@code Directive.reconnection_index}, or 0 if the repository has every reconnection. */
    public long getUnbackedIndex() {
        return backup.isEnabled() && lastIndex > backup.getBackedUpIndex() ? lastIndex : 0;
    }

    /** Sends the reconnection of {@code session} to its witnesses, unless it is confirmed. */
    public void requestConfirmation(Session session) {
        if (isConfirmed(session)) {
            return;
        }
        for (Session witness : listWitnesses(session, FormatFeature.RECONNECTION_WITNESSES)) {
            witness.getDirectives().add(Directive.newBuilder().setReconnectionNotice(lastIndex));
            sessions.requestAcknowledgement(witness);
        }
    }

    /** Gives some witnesses an empty directive, with which they commit the backed-up index, and so reveal a repository that lacks it. */
    public void sendBackedUpIndex() {
        for (Session witness : listWitnesses(0, FormatFeature.DURABLE_BACKED_UP_INDEX)) {
            witness.getDirectives()
                    .add(Directive.newBuilder().setCompensations(CompensationCopies.getDefaultInstance()));
        }
    }

    /** Returns the witnesses with {@code feature} that follow {@code session} by number, which spreads the load. None without a backup. */
    public List<Session> listWitnesses(Session session, FormatFeature feature) {
        return listWitnesses(session.getStore(), feature);
    }

    private List<Session> listWitnesses(int store, FormatFeature feature) {
        return Stream.concat(
                        sessions.getAll().stream().filter(other -> other.getStore() > store),
                        sessions.getAll().stream().filter(other -> other.getStore() < store))
                .filter(other -> other.isLive()
                        && !other.isRetiring()
                        && isConfirmed(other)
                        && feature.isSupportedBy(other.getFormatVersion()))
                .limit(backup.isEnabled() ? WITNESS_COUNT : 0)
                .toList();
    }

    public void saveTo(LedgerImage.Builder image) {
        image.getReconnectionsBuilder()
                .setInactiveStores(ByteString.copyFrom(inactiveStores.toByteArray()))
                .addAllUnconfirmedStores(unconfirmedIndexByStore.keySet())
                .addAllUnconfirmedIndexes(unconfirmedIndexByStore.values())
                .setLastIndex(lastIndex);
    }

    public void restoreFrom(LedgerImage image) {
        ReconnectionImage saved = image.getReconnections();
        inactiveStores.or(BitSet.valueOf(saved.getInactiveStores().asReadOnlyByteBuffer()));
        for (int i = 0; i < saved.getUnconfirmedStoresCount(); i++) {
            unconfirmedIndexByStore.put(saved.getUnconfirmedStores(i), saved.getUnconfirmedIndexes(i));
        }
        lastIndex = saved.getLastIndex();
    }
}
