/** Recomputes the balances from the archive and compares them with the ledger. Also prunes audited history. */
package com.valmere.escrow.hub.audit;
