/** Loyalty accounts and gift cards: signups, issues, imports and roaming allowances. */
package com.valmere.escrow.hub.ledger.accounts;
