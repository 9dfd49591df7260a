/** Writes, stores and transfers snapshots. */
package com.valmere.escrow.replication.snapshot;
