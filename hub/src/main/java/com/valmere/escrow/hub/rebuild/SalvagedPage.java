package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.http.GiftCardPair;
import com.valmere.escrow.protocol.Identity;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The result of salvaging one page of a log, as the API returns it.
 *
 * @param salvagedCount the operations that the history lacked, and now has
 * @param reusedIdentityCount those of them under whose identity the history has another request too
 * @param olderThanPrunedCount those of them that precede the last pruned operation, so that no count is ordered against all changes
 * @param prunedIdentities the operations that were left out because pruned history may have held them
 * @param inDoubtIdentities the salvaged operations of a page of requests in doubt
 * @param duplicateIssues the salvaged gift-card issues for which the history has an equal request with another card
 * @param lastPosition the page's last position
 * @param completeThrough the history has the log's operations through this position, unless their digests differ
 */
public record SalvagedPage(
        long salvagedCount,
        long reusedIdentityCount,
        long olderThanPrunedCount,
        List<Identity> prunedIdentities,
        List<Identity> inDoubtIdentities,
        List<GiftCardPair> duplicateIssues,
        long lastPosition,
        long completeThrough) {
    public static final SalvagedPage NONE = new SalvagedPage(0, 0, 0, List.of(), List.of(), List.of(), 0, 0);

    /** The response of release 0.2.0 has no {@code duplicateIssues}. */
    public SalvagedPage {
        duplicateIssues = Objects.requireNonNullElse(duplicateIssues, List.of());
    }

    SalvagedPage withoutSkip() {
        return new SalvagedPage(
                salvagedCount,
                reusedIdentityCount,
                olderThanPrunedCount,
                prunedIdentities,
                inDoubtIdentities,
                duplicateIssues,
                lastPosition,
                lastPosition);
    }

    /** Returns the total of this page and a later one. */
    public SalvagedPage addPage(SalvagedPage later) {
        return new SalvagedPage(
                salvagedCount + later.salvagedCount,
                reusedIdentityCount + later.reusedIdentityCount,
                olderThanPrunedCount + later.olderThanPrunedCount,
                Stream.concat(prunedIdentities.stream(), later.prunedIdentities.stream())
                        .toList(),
                Stream.concat(inDoubtIdentities.stream(), later.inDoubtIdentities.stream())
                        .toList(),
                Stream.concat(duplicateIssues.stream(), later.duplicateIssues.stream())
                        .toList(),
                later.lastPosition,
                later.completeThrough);
    }
}
