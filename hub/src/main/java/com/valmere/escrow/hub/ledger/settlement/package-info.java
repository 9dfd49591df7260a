/** Merges stores' reports into the balances, and turns a deficit into claims or a compensation. */
package com.valmere.escrow.hub.ledger.settlement;
