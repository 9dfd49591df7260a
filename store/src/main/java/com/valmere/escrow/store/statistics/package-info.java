/** Samples recent baskets, and sends the hubs their refusals and borrows. */
package com.valmere.escrow.store.statistics;
