/** Passes sales and voids from the hub API to a store, over the connection that the store has opened. */
package com.valmere.escrow.hub.relay;
