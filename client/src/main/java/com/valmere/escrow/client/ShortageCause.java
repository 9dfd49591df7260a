package com.valmere.escrow.client;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Why a store could not obtain a quantity. */
public enum ShortageCause {
    /** The chain's ledger does not have it. */
    @JsonProperty("exhausted")
    EXHAUSTED,
    /** The store is cut off, and its slice does not have it. */
    @JsonProperty("partitioned")
    PARTITIONED,
    /** No hub answered in time. The same basket may succeed under a new sequence. */
    @JsonProperty("borrow_timeout")
    BORROW_TIMEOUT,
    /** An unreachable store holds it. */
    @JsonProperty("held_elsewhere")
    HELD_ELSEWHERE,
    /** An order or a local-only sale exceeds the store's stock record. */
    @JsonProperty("not_in_store")
    NOT_IN_STORE
}
