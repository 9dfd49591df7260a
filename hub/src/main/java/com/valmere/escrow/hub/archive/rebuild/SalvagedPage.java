package com.valmere.escrow.hub.archive.rebuild;

/**
 * The result of salvaging one page of a log, as the API returns it.
 *
 * @param salvagedCount the operations that the history lacked, and now has
 * @param reusedIdentityCount those of them under whose identity the history has another request too
 * @param prunedCount the operations that were left out because pruned history may have held them
 * @param completeThrough the history has the log's operations from the page's start through this position
 */
public record SalvagedPage(long salvagedCount, long reusedIdentityCount, long prunedCount, long completeThrough) {
    public static final SalvagedPage NONE = new SalvagedPage(0, 0, 0, 0);

    /** Returns the total of this page and a later one. */
    public SalvagedPage addPage(SalvagedPage later) {
        return new SalvagedPage(
                salvagedCount + later.salvagedCount,
                reusedIdentityCount + later.reusedIdentityCount,
                prunedCount + later.prunedCount,
                later.completeThrough);
    }
}
