/** The implementation of {@code Replica}, which joins consensus, the log, snapshots and the state machine. */
package com.valmere.escrow.replication.replica;
