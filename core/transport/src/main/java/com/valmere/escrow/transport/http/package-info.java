/** The HTTP server, and its limits on requests. */
package com.valmere.escrow.transport.http;
