package com.valmere.escrow.hub.ledger.allocation;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.session.Sessions;
import com.valmere.escrow.hub.ledger.table.Escrow;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.StandbyLoan;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Moves an account's standby points to a store that has prefetched them, and back afterwards. If both held them for the whole checkout, a cut of
 * both would use up the oversell limit, and no connected store could redeem. See journal/bug-prefetch-strands-points.md.
 */
public final class StandbyLoans {
    /** Beyond this the oldest loan is dropped, which only leaves its points with the borrower. */
    private static final int MAX_LOAN_COUNT = 65_536;

    private final Sessions sessions;
    private final Grants grants;
    private final PrefetchHolds holds;

    /** Oldest first. */
    private final SequencedMap<Long, StandbyLoan> loanByKey = new LinkedHashMap<>();

    public StandbyLoans(Sessions sessions, Grants grants, PrefetchHolds holds) {
        this.sessions = sessions;
        this.grants = grants;
        this.holds = holds;
    }

    /** Call it after granting a prefetch. Recalls standby points until the headroom would cover the whole balance again. */
    void beginLoan(Escrow account, Session borrower) {
        long missing = Math.min(
                        account.getBalance() - grants.getHeadroom(account),
                        account.getTotalHeld() - account.getBalance())
                - grants.getSupply(account).expectedRelease();
        StandbyLoan.Builder loan =
                loanByKey.getOrDefault(account.getKey(), StandbyLoan.getDefaultInstance()).toBuilder();
        for (Session holder : sessions.getLiveHolders(account)) {
            long held = Recalls.getExpectedHeld(account, holder);
            long quantity = Math.min(missing, held - Recalls.getExpectedExclusive(account, holder));
            if (quantity > 0 && holder.getStore() != borrower.getStore()) {
                grants.recalls().recallSlice(account, holder, held - quantity);
                addLender(loan, holder.getStore(), quantity);
                missing -= quantity;
            }
        }
        if (loan.getLendersCount() == 0) {
            return;
        }
        long lentTotal = loan.getLendersList().stream()
                .mapToLong(StandbyLoan.Lender::getQuantity)
                .sum();
        loan.setKey(account.getKey())
                .setBorrower(borrower.getStore())
                .setKeptQuantity(Math.max(0, account.getHeld(borrower) - lentTotal));
        loanByKey.putLast(account.getKey(), loan.build());
        if (loanByKey.size() > MAX_LOAN_COUNT) {
            loanByKey.pollFirstEntry();
        }
    }

    private static void addLender(StandbyLoan.Builder loan, int store, long quantity) {
        StandbyLoan.Lender.Builder lender = loan.getLendersBuilderList().stream()
                .filter(candidate -> candidate.getStore() == store)
                .findFirst()
                .orElseGet(() -> loan.addLendersBuilder().setStore(store));
        lender.setQuantity(lender.getQuantity() + quantity);
    }

    /**
     * Once the borrower's hold has ended, recalls the points that it has left, and grants them to the lenders after that release. An earlier grant
     * would double the points at a store whose cut the shard has not noticed yet. Call it whenever a slice of {@code account} has shrunk.
     */
    void advanceLoan(Escrow account) {
        StandbyLoan loan = loanByKey.isEmpty() ? null : loanByKey.get(account.getKey());
        if (loan == null || holds.deferDemotion(account.getKey(), loan.getBorrower())) {
            return;
        }
        Session borrower = sessions.get(loan.getBorrower());
        if (account.getHeld(borrower) > loan.getKeptQuantity()) {
            if (borrower.isLive()) {
                grants.recalls().recallSlice(account, borrower, loan.getKeptQuantity());
            }
            return;
        }
        if (grants.getSupply(account).expectedRelease() > 0) {
            return;
        }
        loanByKey.remove(account.getKey());
        for (StandbyLoan.Lender lender : loan.getLendersList()) {
            Session session = sessions.get(lender.getStore());
            Grants.deferRefill(account.getKey(), session);
            if (!account.hasFlag(Escrow.Flag.BLOCKED)) {
                grants.grantStandby(
                        account,
                        session,
                        Math.min(lender.getQuantity(), account.getBalance() - account.getTotalHeld()));
            }
        }
    }

    public void saveTo(LedgerImage.Builder image) {
        image.addAllStandbyLoans(loanByKey.values());
    }

    public void restoreFrom(LedgerImage image) {
        image.getStandbyLoansList().forEach(loan -> loanByKey.putLast(loan.getKey(), loan));
    }
}
