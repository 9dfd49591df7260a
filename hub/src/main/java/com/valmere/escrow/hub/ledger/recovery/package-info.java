/** What waits for the backup, and how a shard continues after its own restore or the loss of a store. */
package com.valmere.escrow.hub.ledger.recovery;
