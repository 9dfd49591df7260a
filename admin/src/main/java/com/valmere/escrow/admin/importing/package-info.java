/** Imports of products, accounts and stock from CSV files. */
package com.valmere.escrow.admin.importing;
