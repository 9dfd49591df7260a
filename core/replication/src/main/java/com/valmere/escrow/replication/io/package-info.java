/** File operations that the log, the gate and snapshots share. */
package com.valmere.escrow.replication.io;
