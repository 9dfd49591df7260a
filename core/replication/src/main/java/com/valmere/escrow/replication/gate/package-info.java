/** Keeps a node with an empty, old or forked disk from voting until it has caught up. */
package com.valmere.escrow.replication.gate;
