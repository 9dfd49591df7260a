package com.valmere.escrow.hub.routing;

import com.valmere.escrow.runtime.http.Problem;

/** The answer to a request that cannot wait any longer for the backup repository. */
public final class BackupProblems {
    private BackupProblems() {}

    public static Problem createUnavailableProblem(String reason) {
        return new Problem(
                        503,
                        "backup_unavailable",
                        reason
                                + "; send the same request again, because a write may have taken effect. 'escrow backup status' shows the cause")
                .addHeader("Retry-After", "1");
    }

    public static Problem createSupersededProblem(int shard) {
        return new Problem(
                503,
                "superseded",
                "shard " + shard
                        + " runs from old disks, and the backup repository has later writes; follow 'Restore the hubs' in docs/operations.md");
    }
}
