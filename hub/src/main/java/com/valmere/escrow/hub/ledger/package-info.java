/** A shard's state machine. {@code Shard} applies each command through the subpackage of its subject. */
package com.valmere.escrow.hub.ledger;
