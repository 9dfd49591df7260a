/** Decides the size of each slice, and moves units between stores by grants and recalls. */
package com.valmere.escrow.hub.ledger.allocation;
