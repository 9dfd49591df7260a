package com.valmere.escrow.localcluster.proxy;

import java.util.List;

/** The file that a {@link LinkProxy} reads. All ports are on loopback. */
public record ProxyConfig(int controlPort, List<Route> routes, LinkConditions conditions) {
    /** Forwards the connections that {@code dialer} opens to {@code listenPort} to a node of {@code acceptor}. */
    public record Route(int listenPort, LinkEnd dialer, LinkEnd acceptor, int targetPort, double defaultRttMs) {}
}
