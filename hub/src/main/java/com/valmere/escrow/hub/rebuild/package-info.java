/** The hubs' side of a salvage, and the rebuilding of a store from its archived history. */
package com.valmere.escrow.hub.rebuild;
