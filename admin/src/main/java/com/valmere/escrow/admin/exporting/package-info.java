/** Exports of the hubs' lists as CSV files. */
package com.valmere.escrow.admin.exporting;
