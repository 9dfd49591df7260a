/** The event log, which holds each operation and its outcome, and its index by till. */
package com.valmere.escrow.store.log;
