/** The adapter for MicroRaft's internal classes. No other package may import them. */
package com.valmere.escrow.replication.microraft;
