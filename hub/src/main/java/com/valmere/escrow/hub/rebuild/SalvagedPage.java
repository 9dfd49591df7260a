package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.http.GiftCardPair;
import java.util.List;
import java.util.stream.Stream;

/**
 * The result of salvaging one page of a log, as the API returns it.
 *
 * @param salvagedCount the operations that the history lacked, and now has
 * @param reusedIdentityCount those of them under whose identity the history has another request too
 * @param unconfirmedCount the operations that were not booked, and await the operator's decision
 * @param unlistedCount those of them that did not fit the store's list of unconfirmed operations
 * @param duplicateIssues the salvaged gift-card issues for which the history has an equal request with another card
 * @param refusals for each confirmed request that stays unconfirmed, the reason and the remedy
 * @param completeThrough the log's next page follows this position
 * @param predecessorPosition the next page's {@code LogPage.predecessor_position}
 */
public record SalvagedPage(
        long salvagedCount,
        long reusedIdentityCount,
        long unconfirmedCount,
        long unlistedCount,
        List<GiftCardPair> duplicateIssues,
        List<String> refusals,
        long completeThrough,
        long predecessorPosition) {
    public static final SalvagedPage NONE = new SalvagedPage(0, 0, 0, 0, List.of(), List.of(), 0, 0);

    static SalvagedPage ofRefusal(String refusal) {
        return new SalvagedPage(0, 0, 0, 0, List.of(), List.of(refusal), 0, 0);
    }

    /** Returns the total of this page and a later one. */
    public SalvagedPage addPage(SalvagedPage later) {
        return new SalvagedPage(
                salvagedCount + later.salvagedCount,
                reusedIdentityCount + later.reusedIdentityCount,
                unconfirmedCount + later.unconfirmedCount,
                unlistedCount + later.unlistedCount,
                Stream.concat(duplicateIssues.stream(), later.duplicateIssues.stream())
                        .toList(),
                Stream.concat(refusals.stream(), later.refusals.stream()).toList(),
                later.completeThrough,
                later.predecessorPosition);
    }
}
