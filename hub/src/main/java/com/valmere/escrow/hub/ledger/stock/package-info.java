/** Where units lie: the stores' stock records, counts and adjustments. */
package com.valmere.escrow.hub.ledger.stock;
