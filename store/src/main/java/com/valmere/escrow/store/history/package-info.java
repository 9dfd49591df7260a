/** Encodes the event log into blocks, and serves them to the hubs' archives. */
package com.valmere.escrow.store.history;
