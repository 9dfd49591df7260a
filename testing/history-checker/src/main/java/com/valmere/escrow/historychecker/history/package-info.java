/** The file that records every request, response and fault of a run. */
package com.valmere.escrow.historychecker.history;
