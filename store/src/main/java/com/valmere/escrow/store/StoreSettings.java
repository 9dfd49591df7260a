package com.valmere.escrow.store;

import com.valmere.escrow.store.link.ReportSettings;
import com.valmere.escrow.store.log.LogSettings;

/**
 * The size thresholds of a store node.
 *
 * @param hasStrictTills whether a supplier charge needs the scope {@code charges}, and the issue of a generated code a {@code client_secret}
 */
public record StoreSettings(LogSettings log, ReportSettings reports, boolean hasStrictTills) {
    public static final StoreSettings DEFAULT = new StoreSettings(LogSettings.DEFAULT, ReportSettings.DEFAULT);

    /** Lets a simulation with a few hundred sales seal segments, stage backlogs and build reports in the background. */
    public static final StoreSettings SMALL =
            new StoreSettings(new LogSettings(40, LogSettings.DEFAULT.retentionMs()), new ReportSettings(6, 3, 8, 24));

    public StoreSettings(LogSettings log, ReportSettings reports) {
        this(log, reports, false);
    }

    public StoreSettings withStrictTills(boolean isStrict) {
        return new StoreSettings(log, reports, isStrict);
    }
}
