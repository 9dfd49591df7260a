/** What every part of the ledger uses: the commands' time, the settings, results and counters. */
package com.valmere.escrow.hub.ledger.common;
