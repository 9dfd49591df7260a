/** Products, their settings and their blocks. */
package com.valmere.escrow.hub.ledger.catalog;
