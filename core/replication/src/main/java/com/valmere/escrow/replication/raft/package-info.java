/** Runs MicroRaft on the node's event loop: appends, fsyncs and failure detection. */
package com.valmere.escrow.replication.raft;
