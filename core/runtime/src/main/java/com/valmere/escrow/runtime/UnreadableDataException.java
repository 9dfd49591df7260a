package com.valmere.escrow.runtime;

import java.io.IOException;

/** The device cannot read bytes that a file holds, as with a bad sector. Callers treat it like a failed checksum. */
public final class UnreadableDataException extends IOException {
    private static final long serialVersionUID = 1;

    public UnreadableDataException(String fileName, long offset, IOException cause) {
        super("cannot read " + fileName + " at offset " + offset + ": " + cause.getMessage(), cause);
    }
}
