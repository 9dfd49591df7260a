/** A store's totals for one business date, which the store and the hubs compute alike. */
package com.valmere.escrow.protocol.totals;
