/** Day totals from the store's own event log. */
package com.valmere.escrow.store.totals;
