/** The ledger's permanent records: compensations, feed entries and external actions. */
package com.valmere.escrow.hub.ledger.records;
