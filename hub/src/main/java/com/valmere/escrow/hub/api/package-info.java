/** The hub API's endpoints for the ledger, and the console's files. */
package com.valmere.escrow.hub.api;
