/** The Raft log on disk, and its recovery after a crash. */
package com.valmere.escrow.replication.log;
