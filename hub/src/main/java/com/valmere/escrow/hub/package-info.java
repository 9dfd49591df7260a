/** Assembles a hub node, which is one replica of one shard of the ledger, with its archive and its gateway. */
package com.valmere.escrow.hub;
