package com.valmere.escrow.client;

/** Why goods are written off. The history and the feed show it, and it does not change the write-off's effect. */
public enum WasteReason {
    EXPIRED,
    DAMAGED,
    STOLEN,
    RECALLED,
    DONATED,
    INTERNAL_USE
}
