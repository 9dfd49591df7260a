/** Connections between nodes, with a separate lane for bulk data. */
package com.valmere.escrow.transport.peer;
