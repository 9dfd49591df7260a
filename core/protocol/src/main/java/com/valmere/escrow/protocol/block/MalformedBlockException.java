package com.valmere.escrow.protocol.block;

import java.io.IOException;

/** A block failed its checksum, has an unknown version, or breaks a rule of the format. */
public final class MalformedBlockException extends IOException {
    private static final long serialVersionUID = 1;

    public MalformedBlockException(String message) {
        super(message);
    }

    public MalformedBlockException(String message, Throwable cause) {
        super(message, cause);
    }
}
