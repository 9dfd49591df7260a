package com.valmere.escrow.store.link;

/**
 * The sizes at which reporting changes its method.
 *
 * @param maxKeyCount the number of keys at which a report is truncated and becomes partial
 * @param maxInlineEventCount the longest range that is summed on the event loop
 * @param maxUnstagedEventCount the longest backlog that goes with a new epoch's first report
 * @param maxRegularEventCount a longer range has its own scan, so that it delays no other shard's report
 */
public record ReportSettings(
        int maxKeyCount, int maxInlineEventCount, int maxUnstagedEventCount, int maxRegularEventCount) {
    public static final ReportSettings DEFAULT = new ReportSettings(32_000, 256, 4_096, 65_536);
}
