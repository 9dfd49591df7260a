package com.valmere.escrow.simulation.model;

import java.util.List;

/** Receives the events of a run that no client sees. Each method throws {@link AssertionError} for a violated promise. */
public interface RunObserver {
    /** Returns every operation that a till has sent. */
    List<TillOperation> getOperations();

    /** Called for each replica of {@code shard}. {@code indexInBatch} orders the commands of one Raft entry. */
    void recordLedgerStep(int shard, LedgerStep step, int indexInBatch);

    /** @param quantities for each of the sale's {@code found_lines}, the units that are not final */
    default void recordBookedFinds(int store, long position, List<Long> quantities) {}

    /** Called for a Raft entry that has left the operation with {@code id} to a later entry, as before a borrow. */
    default void recordAttemptWithoutEffect(String id, long raftIndex) {}

    /** Called when a request for {@code charge} reaches the supplier. */
    void recordChargeAttempt(TillOperation charge);
}
