package com.valmere.escrow.replication.log;

import java.io.IOException;

/** The log has lost bytes that were synced. A torn tail is not corruption. */
public final class CorruptLogException extends IOException {
    private static final long serialVersionUID = 1;

    CorruptLogException(String message) {
        super(message);
    }
}
