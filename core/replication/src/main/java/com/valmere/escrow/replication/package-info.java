/** The interfaces between Raft and a replicated state machine. */
package com.valmere.escrow.replication;
