/** Publishes the ledger's roaming allowances for the stores to copy. */
package com.valmere.escrow.hub.allowances;
