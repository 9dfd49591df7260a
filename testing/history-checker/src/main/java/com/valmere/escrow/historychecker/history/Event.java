package com.valmere.escrow.historychecker.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import tools.jackson.databind.JsonNode;

/**
 * One line of a history: a request with its response, or an interval that the recorder observed.
 *
 * @param startUs taken before the request was sent, on the recorder's monotonic clock
 * @param endUs taken after the response arrived
 * @param store the store concerned, or 0 for the hubs
 * @param subject the request's path, or the name of a fault
 * @param status the HTTP status, or 0 after a timeout or a connection error
 */
public record Event(
        Kind kind,
        long startUs,
        long endUs,
        String node,
        int store,
        String subject,
        JsonNode request,
        int status,
        boolean replayed,
        JsonNode response) {

    public enum Kind {
        /** The first line: the format version, the seed and the initial ledger. */
        SETUP,
        WRITE,
        ADJUSTMENT,
        /** A PUT of an item. Its connection was closed before the item's next PUT was sent. */
        ITEM_EDIT,
        OUTCOME_READ,
        TILL_READ,
        SLICE_READ,
        HUB_BALANCE_READ,
        HUB_PROGRESS_READ,
        HUB_OPERATION_READ,
        /** A page of the one feed consumer, which continues from the cursor of each page that it receives. */
        FEED_READ,
        /** A request that the supplier received. It executed the charge unless the status is 503. */
        SUPPLIER_REQUEST,
        FAULT,
        /** The store could reach no hub during the whole interval. */
        CUT,
        /** The store, or one shard, had only a stale node and a rolled-back node during the whole interval. */
        NO_QUORUM,
        /** A wait for something that is promised within 60 s. The status is 200 if it happened. */
        WAIT,
        /** A node exited without a signal from the nemesis. */
        NODE_EXIT,
        FINAL_HUB_STATE,
        FINAL_STORE_STATE,
        AUDIT,
        /** An audit after a disaster that has a documented finding, and before its repair. */
        AUDIT_BEFORE_REPAIR,
        /** A failed attempt of a runbook's command, which was then repeated. */
        REPAIR_ATTEMPT,
        /** The last attempt of a runbook's command. The status is 200 if it exited with 0. */
        REPAIR,
        /** After the final state: a sale of an item's whole stock, or of one unit more. */
        DRAIN
    }

    @JsonIgnore
    public boolean isSuccess() {
        return status / 100 == 2;
    }

    /** Whether the response is the recorded outcome of a write: a receipt or a refusal. */
    public boolean hasOutcome() {
        return isSuccess() || status == 409;
    }

    /** Whether the client must send the request again. */
    public boolean needsRetry() {
        return status == 0 || status == 429 || status >= 500;
    }

    /** Whether the instant is strictly inside this interval. */
    public boolean contains(long timeUs) {
        return startUs < timeUs && timeUs < endUs;
    }

    public boolean contains(Event other) {
        return contains(other.startUs) && contains(other.endUs);
    }
}
