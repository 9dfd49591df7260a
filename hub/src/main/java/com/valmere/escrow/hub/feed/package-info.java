/** The feed of operations and ledger entries for other systems. */
package com.valmere.escrow.hub.feed;
