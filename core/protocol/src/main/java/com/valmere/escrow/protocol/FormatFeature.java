package com.valmere.escrow.protocol;

/** A change to the effect of a store's commands or to the session protocol, with the format version that introduced it. */
public enum FormatFeature {
    /** A store logs a count as a stamped difference from its record, and a correction names its count. */
    COUNT_DIFFERENCES(FormatVersion.V4),
    /** A void can undo a delivery or a write-off. */
    STOCK_OPERATION_VOIDS(FormatVersion.V4),
    /** A void records the mode of its sale. */
    VOIDED_SALE_MODES(FormatVersion.V4),
    /** A write-off takes no goods that are located at other stores. */
    LOCAL_WRITE_OFFS(FormatVersion.V4),
    /** A refusal's available points or gift-card amount is what the store has obtained. */
    OBTAINED_AVAILABILITY(FormatVersion.V4),
    /** The retry of a gift-card issue after a restart point must have the accepted card's key. */
    TRACKED_ISSUES(FormatVersion.V4),
    /** A sale can be local-only, an order, or the replacement of an order. A store serves the hubs' relay. */
    ORDERS(FormatVersion.V4),
    /** A store logs its pending delivery lines again when it reaches this version. */
    RESTATED_PENDING_LINES(FormatVersion.V4),
    /** A connected store returns the gift-card slices that it does not use. */
    IDLE_GIFT_CARD_RELEASES(FormatVersion.V4),
    /** A store records a {@link BalanceOperation}, and refuses to spend a blocked account or gift card. */
    BALANCE_OPERATIONS(FormatVersion.V4),
    /** A gift-card issue may name its code or have no amount, and its intent has the request's hash. */
    PREPRINTED_GIFT_CARDS(FormatVersion.V4),
    /** A sale or a return may name several gift cards. */
    SEVERAL_GIFT_CARDS(FormatVersion.V4),
    /** A write-off may have a {@link WriteOffReason} with a waste code. */
    WASTE_REASONS(FormatVersion.V4),
    /** A transfer may have a {@link TransferLink}. */
    TRANSFER_LINKS(FormatVersion.V4),
    /** A store records an {@link Operation.ItemBlock}, and refuses to sell its items. */
    LOCAL_ITEM_BLOCKS(FormatVersion.V4),
    /** A store replays its log once for all rows of an import, and for all items of their shard. */
    SHARED_IMPORT_REPLAYS(FormatVersion.V5),
    /** A store commits a large restart point in several commands. */
    RESTART_POINT_PARTS(FormatVersion.V5),
    /** A store forgets the oldest steps of its stock records once they exceed a memory limit. */
    STEP_MEMORY_LIMIT(FormatVersion.V5),
    /** A store compresses a message whose reports have many voided lines. */
    COMPRESSED_REPORTS(FormatVersion.V5),
    /** A store resets its session with a restored shard. */
    SESSION_RESETS(FormatVersion.V4),
    /** A store keeps the version of each item block for a restored shard. */
    BLOCK_VERSIONS(FormatVersion.V4),
    /** A store keeps a copy of its compensations for a restored shard. */
    COMPENSATION_COPIES(FormatVersion.V4),
    /** An event's fingerprint covers all earlier events of its log. */
    FINGERPRINT_CHAIN(FormatVersion.V4),
    /** A store keeps each shard's last change of its repository. */
    REPOSITORY_CHANGES(FormatVersion.V4),
    /** A store refuses a node's own retry that would follow a later count or block of its items. */
    ORDERED_RETRIES(FormatVersion.V5),
    /** The refunded points of a sale from before version 4 join no slice. */
    POOLED_EARLY_REFUNDS(FormatVersion.V5),
    /** A store keeps the index of the last reconnection that the repository may lack, for a restored shard. */
    RECONNECTION_WITNESSES(FormatVersion.V5),
    /** A store keeps the backed-up index of its last directive, for a restored shard. */
    DURABLE_BACKED_UP_INDEX(FormatVersion.V5),
    /** A store deletes only events that the hubs have backed up. */
    BACKED_UP_RETENTION(FormatVersion.V4),
    /** A store records the units that its open orders lack, and the returns and voids that fill them. */
    UNFILLED_ORDERS(FormatVersion.V5),
    /** A report has the units that sales with goods in hand have drawn, and the times of draws and of voided movements. */
    DRAW_CAUSES(FormatVersion.V5),
    /** A delivery or a write-off can take the position of a voided one. */
    REBOOKINGS(FormatVersion.V5),
    /** A cut-off store writes off an item that it has never counted or received only up to the unlocated stock. */
    UNLOCATED_CAPS(FormatVersion.V5),
    /** An exported row that repeats the store's record excludes its open orders. */
    EXPORTED_ROWS(FormatVersion.V5),
    /** A store voids its open orders when it retires. */
    RETIREMENT_VOIDS(FormatVersion.V5),
    /** A connected store transfers the goods of its record, even if other stores have sold them. */
    UNCOVERED_TRANSFERS(FormatVersion.V5),
    /** A count is stamped with the hubs' time if the store's clock is wrong. */
    CORRECTED_COUNT_STAMPS(FormatVersion.V5),
    /** A report has the written-off units as a sum of their own. */
    WRITE_OFF_SUMS(FormatVersion.V5),
    /** A report tells reversed points from those that a roaming allowance has covered. */
    REVERSAL_SUMS(FormatVersion.V5),
    /** A store commits the blocks of {@code Reply.pending_balance_blocks} ahead of their directives. */
    EARLY_BALANCE_BLOCKS(FormatVersion.V5),
    /** A signup or an issue removes the block of a key that did not exist. */
    BALANCE_UNBLOCKS(FormatVersion.V5),
    /** A store that is not partitioned rejects every {@link BalanceOperation} whose key the hubs have not verified. */
    VERIFIED_BALANCE_KEYS(FormatVersion.V5);

    private final int minVersion;

    FormatFeature(int minVersion) {
        this.minVersion = minVersion;
    }

    public int getMinVersion() {
        return minVersion;
    }

    public boolean isSupportedBy(int formatVersion) {
        return formatVersion >= minVersion;
    }
}
