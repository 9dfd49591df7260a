/** Sends the outbox's requests with the JDK's HTTP client. */
package com.valmere.escrow.node.outbox;
