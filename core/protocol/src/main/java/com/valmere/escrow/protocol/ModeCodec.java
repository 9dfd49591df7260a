package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.SessionMode;

/** Maps between a {@link Mode} and its form in commands, records and snapshots. */
public final class ModeCodec {
    private ModeCodec() {}

    public static SessionMode encodeMode(Mode mode) {
        return switch (mode) {
            case CONNECTED -> SessionMode.SESSION_MODE_CONNECTED;
            case RECOVERY -> SessionMode.SESSION_MODE_RECOVERY;
            case PARTITIONED -> SessionMode.SESSION_MODE_PARTITIONED;
        };
    }

    public static Mode decodeMode(SessionMode mode) {
        return switch (mode) {
            case SESSION_MODE_CONNECTED -> Mode.CONNECTED;
            case SESSION_MODE_RECOVERY -> Mode.RECOVERY;
            case SESSION_MODE_PARTITIONED -> Mode.PARTITIONED;
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown session mode");
        };
    }
}
