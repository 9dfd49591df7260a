package com.valmere.escrow.localcluster.proxy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.valmere.escrow.transport.Address;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The file that a {@link LinkProxy} reads. All ports are on loopback. */
public record ProxyConfig(int controlPort, List<Route> routes, LinkConditions conditions) {
    /**
     * Forwards the connections that {@code dialer} opens to {@code listenPort} to a node of {@code acceptor}.
     *
     * @param targetHost the loopback address of a node that has moved from 127.0.0.1
     */
    public record Route(
            int listenPort,
            LinkEnd dialer,
            LinkEnd acceptor,
            int targetPort,
            double defaultRttMs,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String targetHost) {
        public Route(int listenPort, LinkEnd dialer, LinkEnd acceptor, int targetPort, double defaultRttMs) {
            this(listenPort, dialer, acceptor, targetPort, defaultRttMs, null);
        }

        InetSocketAddress resolveTarget() {
            return new InetSocketAddress(Objects.requireNonNullElse(targetHost, Address.LOOPBACK_HOST), targetPort);
        }
    }
}
