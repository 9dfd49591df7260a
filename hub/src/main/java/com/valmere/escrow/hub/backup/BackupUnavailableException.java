package com.valmere.escrow.hub.backup;

import com.valmere.escrow.runtime.UnavailableException;

/** The repository has not confirmed an entry, which is committed nonetheless. */
public final class BackupUnavailableException extends UnavailableException {
    private static final long serialVersionUID = 1;

    public BackupUnavailableException(String message) {
        super(message);
    }
}
