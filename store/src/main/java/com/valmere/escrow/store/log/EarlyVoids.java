package com.valmere.escrow.store.log;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.wire.VoidedIdentity;
import com.valmere.escrow.store.log.Tills.StreamKind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Predicate;

/**
 * The identities that were voided before they had an outcome. A till may send such a sale after the void's record has
 * expired, so an identity stays here until it has expired itself.
 */
final class EarlyVoids {
    private static final int MAX_IDENTITY_COUNT = 16_384;

    private final Tills tills;
    private final SequencedSet<Identity> identities = new LinkedHashSet<>();

    EarlyVoids(Tills tills, List<VoidedIdentity> encodedIdentities) {
        this.tills = tills;
        encodedIdentities.forEach(voided -> identities.add(new Identity(voided.getTill(), voided.getSequence())));
    }

    boolean hasIdentity(Identity identity) {
        return identities.contains(identity);
    }

    /** Beyond {@link #MAX_IDENTITY_COUNT}, the oldest identity expires, together with its till's lower sequences. */
    void addIdentity(Identity identity) {
        identities.add(identity);
        if (identities.size() > MAX_IDENTITY_COUNT) {
            Identity oldest = identities.removeFirst();
            int stream = tills.addSequence(oldest.till(), StreamKind.OUTCOMES, oldest.sequence());
            tills.expireSequence(stream, oldest.sequence());
        }
    }

    void removeIdentities(Predicate<Identity> isExpired) {
        identities.removeIf(isExpired);
    }

    List<VoidedIdentity> encodeIdentities() {
        return identities.stream()
                .map(identity -> VoidedIdentity.newBuilder()
                        .setTill(identity.till())
                        .setSequence(identity.sequence())
                        .build())
                .toList();
    }
}
