package com.valmere.escrow.hub.session;

import com.valmere.escrow.runtime.NodeId;

/** The return route to a store node: through {@code gateway}, to the store's node number {@code replica}. */
record Route(NodeId gateway, int replica) {}
