package com.valmere.escrow.simulation.model;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.BalanceView;
import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.ItemView;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.hub.wire.SliceView;
import com.valmere.escrow.hub.wire.Tick;
import com.valmere.escrow.protocol.Keys;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What an operator could read from one shard just after one command. */
public record LedgerStep(
        long ledgerIndex,
        List<SessionView> sessions,
        Map<Key, KeyState> keys,
        List<Compensation> compensations,
        long allowanceCap) {
    /**
     * @param hubCredits what was imported and adjusted
     * @param slices by store, from store 1; empty for an account
     */
    public record KeyState(
            long balance, long hubCredits, long held, List<Long> slices, long oversellLimit, boolean isParked) {}

    public static LedgerStep capture(Ledger ledger) {
        Page all = Page.newBuilder().setLimit(10_000).build();
        Map<Key, KeyState> keys = new LinkedHashMap<>();
        for (ItemView item :
                query(ledger, LedgerQuery.newBuilder().setListItems(all)).getItemsList()) {
            List<Long> slices =
                    query(ledger, LedgerQuery.newBuilder().setGetItemSlices(item.getSku())).getSlicesList().stream()
                            .map(SliceView::getHeld)
                            .toList();
            long hubCredits = item.getImported() + item.getAdjusted();
            keys.put(
                    Key.ofItem(item.getSku()),
                    new KeyState(
                            item.getBalance(), hubCredits, item.getHeld(), slices, item.getOversellLimit(), false));
        }
        for (BalanceView view :
                query(ledger, LedgerQuery.newBuilder().setListBalances(all)).getBalancesList()) {
            if (Keys.isAccount(view.getKey())) {
                keys.put(
                        Key.ofAccount(Keys.formatAccount(view.getKey())),
                        new KeyState(
                                view.getBalance(),
                                view.getImported(),
                                view.getHeld(),
                                List.of(),
                                0,
                                view.getIsParked()));
            }
        }
        return new LedgerStep(
                ledger.getAppliedIndex(),
                query(ledger, LedgerQuery.newBuilder().setListSessions(all)).getSessionsList(),
                keys,
                query(ledger, LedgerQuery.newBuilder().setListCompensations(all))
                        .getCompensationsList(),
                query(ledger, LedgerQuery.newBuilder().setGetSummary(Tick.getDefaultInstance()))
                        .getSummary()
                        .getSettings()
                        .getRoamingAllowanceCap());
    }

    static Key getKey(Compensation compensation) {
        return compensation.getSku().isEmpty()
                ? Key.ofAccount(Keys.formatAccount(compensation.getKey()))
                : Key.ofItem(compensation.getSku());
    }

    boolean hasOpenClaims() {
        return sessions.stream().anyMatch(session -> session.getOpenClaimCount() > 0);
    }

    private static QueryResult query(Ledger ledger, LedgerQuery.Builder query) {
        return ledger.query(query.build());
    }
}
