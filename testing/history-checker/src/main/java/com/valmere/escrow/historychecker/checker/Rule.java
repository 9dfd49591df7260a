package com.valmere.escrow.historychecker.checker;

/** A checked statement, and the promise that it belongs to. */
public enum Rule {
    LEDGER_HAS_OPERATION_ONCE("P1"),
    LEDGER_HAS_ONLY_ACCEPTED_OPERATIONS("P1"),
    NO_HISTORY_GAP_IS_LISTED("P1"),
    POSITIONS_FOLLOW_REAL_TIME("P1"),
    STORE_READ_IS_CURRENT("P1"),
    NO_ANSWER_WITHOUT_QUORUM("P1"),
    CONNECTED_SPEND_IS_BACKED("P2"),
    STANDBY_IS_SPENT_ONLY_IN_CUT("P2"),
    SLICES_ARE_WITHIN_LIMIT("P2"),
    OVERSELL_IS_WITHIN_LIMIT("P2"),
    CUT_OFF_SPEND_IS_WITHIN_SLICE("P2"),
    BLOCKED_WHILE_CUT_OFF("P3"),
    SIGNUP_IS_UNIQUE("P3"),
    GIFT_CARD_CODE_IS_UNIQUE("P3"),
    CHARGE_RUNS_ONCE("P4"),
    CHARGE_WAS_ACCEPTED("P4"),
    CHARGE_WAITS_FOR_HEAL("P4"),
    RECOVERY_TAKES_AT_MOST_60_S("P5"),
    OVERRUN_IS_COMPENSATED_ONCE("P5"),
    COMPENSATION_HAS_CAUSE("P5"),
    HUBS_AGREE("P5"),
    HUB_READ_IS_CURRENT("P5"),
    SLICES_MATCH_HUB("S3"),
    WHOLE_STOCK_IS_SELLABLE_ONCE("S3"),
    REPLAY_EQUALS_FIRST_OUTCOME("replay"),
    CONFLICT_IS_DETECTED("replay"),
    REFUSAL_IS_FINAL("refusals"),
    REFUSAL_HAS_CAUSE("refusals"),
    SHORTAGE_CAUSE_IS_CORRECT("refusals"),
    SALE_IS_REVERSED_ONCE("refusals"),
    BALANCE_MATCHES_HISTORY("balances"),
    EXCESS_RETURN_IS_LISTED("balances"),
    UNMATCHED_TRANSFER_IS_LISTED("balances"),
    AUDIT_PASSES("balances"),
    STATEMENT_MATCHES_HISTORY("finance"),
    DAY_TOTALS_MATCH_HISTORY("finance"),
    LIABILITIES_MATCH_BALANCES("finance"),
    STOCK_RECORD_MATCHES_HISTORY("stock"),
    STOCK_RECORDS_SUM_TO_BALANCE("stock"),
    COUNT_EFFECT_MATCHES_HISTORY("stock"),
    FIND_IS_WITHIN_LIMIT("stock"),
    FIND_IS_LISTED_FOR_RECOUNT("stock"),
    PENDING_LINE_IS_BOOKED_ONCE("stock"),
    SURVIVING_OPERATION_IS_MERGED_ONCE("disasters"),
    AUDIT_FAILS_UNTIL_REPAIR("disasters"),
    RUNBOOK_SUCCEEDS("disasters"),
    BLOCK_SURVIVES_RESTORE("disasters"),
    BLOCKED_BALANCE_IS_NOT_SPENT("blocks"),
    GIFT_CARD_IS_NOT_OVERSPENT("gift cards"),
    GIFT_CARD_BALANCE_MATCHES_HISTORY("gift cards"),
    FEED_HAS_ENTRY_ONCE("feed"),
    FEED_IS_ORDERED("feed"),
    FEED_IS_CURRENT("feed"),
    STORE_ADJUSTMENT_HAS_CAUSE("feed"),
    LATER_EDIT_WINS("item edits"),
    STORE_OBEYS_LOCAL_BLOCK("refusals"),
    CONNECTED_STORE_OBEYS_BLOCK("item edits"),
    STATUS_IS_DOCUMENTED("general"),
    NODE_DOES_NOT_EXIT("general"),
    HISTORY_IS_COMPLETE("general");

    private final String promise;

    Rule(String promise) {
        this.promise = promise;
    }

    String getPromise() {
        return promise;
    }
}
