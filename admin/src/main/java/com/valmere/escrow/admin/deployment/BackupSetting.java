package com.valmere.escrow.admin.deployment;

import com.valmere.escrow.hub.backup.BackupLocation;
import org.jspecify.annotations.Nullable;

/**
 * The repository that the operator has chosen for a deployment.
 *
 * @param location as in a hub's {@code node.json}, against whose directory a relative path is resolved; null for none
 * @param isDisabled the hubs may have continued without the repository, so a restore from it is lossy
 */
public record BackupSetting(@Nullable BackupLocation location, boolean isDisabled) {
    public static final BackupSetting NONE = new BackupSetting(null, false);

    /** The subdirectory {@code backup} of the deployment directory in which the hubs run. */
    public static final BackupSetting LOCAL_DIRECTORY = ofLocation(new BackupLocation("file:../../backup", null));

    public static BackupSetting ofLocation(BackupLocation location) {
        return new BackupSetting(location, false);
    }
}
