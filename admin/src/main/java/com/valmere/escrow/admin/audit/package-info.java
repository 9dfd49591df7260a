/** The audit of a whole chain: each hub against its history, and each store against the ledger. */
package com.valmere.escrow.admin.audit;
