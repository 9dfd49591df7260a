/** What the ledger keeps for ever: compensations, feed entries and external actions. */
package com.valmere.escrow.hub.ledger.records;
