/** The stores' recent refusals and borrows, collected for the console. */
package com.valmere.escrow.hub.statistics;
