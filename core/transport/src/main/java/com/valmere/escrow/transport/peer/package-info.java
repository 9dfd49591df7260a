/** Connections between nodes, with a separate queue for bulk data. */
package com.valmere.escrow.transport.peer;
