/** Statements, day totals and liabilities, and the rebuildable index of the archive behind the first two. */
package com.valmere.escrow.hub.statements;
