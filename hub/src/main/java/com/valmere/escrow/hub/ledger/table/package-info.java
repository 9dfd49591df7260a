/** Every key's balance and slices, in copy-on-write pages of longs. */
package com.valmere.escrow.hub.ledger.table;
