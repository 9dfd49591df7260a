/** Reads archived operations, at this node or at the node that holds a store's history. */
package com.valmere.escrow.hub.archive.query;
