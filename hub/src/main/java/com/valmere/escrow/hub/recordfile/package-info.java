/** An append-only hash table on disk, for the ledger's records. */
package com.valmere.escrow.hub.recordfile;
