/** A shard's session with each store: its mode, cursor, pending directives and quotas. */
package com.valmere.escrow.hub.ledger.session;
