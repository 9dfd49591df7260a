/** Statement reads as a load, and the check of statements, day totals and liabilities. */
package com.valmere.escrow.bench.statements;
