package com.valmere.escrow.admin.migration;

import com.valmere.escrow.protocol.FormatVersion;

/** A release whose jars replay the hubs' logs. Each has its own file names, because a node may be migrated more than once. */
public enum EarlierRelease {
    /** Also applies the commands of 0.1.0 and 0.2.0. */
    VERSION_3(FormatVersion.V3, "0.3.0", "migration.json", "before-migration"),
    VERSION_4(FormatVersion.V4, "0.4.0", "migration-0.4.0.json", "before-migration-0.4.0");

    final int formatVersion;
    final String number;
    final String decisionFile;

    /** Holds the log and the state of a node that is not the source. */
    final String oldDataDirectory;

    EarlierRelease(int formatVersion, String number, String decisionFile, String oldDataDirectory) {
        this.formatVersion = formatVersion;
        this.number = number;
        this.decisionFile = decisionFile;
        this.oldDataDirectory = oldDataDirectory;
    }
}
