package com.valmere.escrow.bench.backlog;

import com.valmere.escrow.bench.check.HistoryDigest;
import com.valmere.escrow.bench.check.TotalsChecksum;

/**
 * What was written to one replica of a store. The three replicas' records must be equal.
 *
 * @param history the digest of all accepted operations
 * @param sample the digest of a run of consecutive ones, which is short enough to read back from every hub
 * @param totals the changes of the traffic's products
 * @param stateHash a hash of the replica's event log files and slices afterwards
 */
public record Backlog(
        int store,
        HistoryDigest history,
        HistoryDigest sample,
        TotalsChecksum totals,
        long refusalCount,
        long lineCount,
        long stateHash) {}
