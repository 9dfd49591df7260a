/** {@code NodeContext} in production: Netty's event loop, files and metrics. */
package com.valmere.escrow.transport;
