package com.valmere.escrow.protocol;

/**
 * The versions of commands and of the session protocol. A command has the effect that its own version defines, so a log
 * that an earlier release wrote replays unchanged, and old and new nodes agree during an upgrade.
 */
public final class FormatVersion {
    /** The version of a state machine that has applied no command. */
    public static final int NONE = 0;
    /** Has no stock records and no standby parts. */
    public static final int V1 = 1;
    /** Release 0.2.0. */
    public static final int V2 = 2;
    /** Release 0.3.0. */
    public static final int V3 = 3;
    /** Release 0.4.0. */
    public static final int V4 = 4;
    /** Release 0.5.0. */
    public static final int V5 = 5;

    public static final int CURRENT = V5;

    private FormatVersion() {}

    /**
     * Returns the version for a leader's next command.
     *
     * @param stateVersion the highest version that the state machine has applied
     * @param groupVersion the highest version that all three nodes can apply
     */
    public static int selectVersion(int stateVersion, int groupVersion) {
        return stateVersion == NONE ? CURRENT : Math.max(stateVersion, groupVersion);
    }
}
