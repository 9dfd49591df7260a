package com.valmere.escrow.admin.deployment;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.transport.Address;
import java.net.URI;
import java.util.Map;

/**
 * Where one node of a {@link Deployment} runs.
 *
 * @param region the node's hub, or the hub that its store prefers
 * @param advertisedHost the name or IP address under which peers and clients reach both ports
 * @param httpListenAddress serves plain HTTP if it is a loopback address, and HTTPS otherwise
 * @param dataDirectory a path on the node's host; a relative one starts at the deployment directory
 * @param dialOverrides the addresses that this node dials in place of its peers' advertised ones, such as a proxy's
 */
public record NodePlacement(
        NodeId id,
        int region,
        String advertisedHost,
        Address peerListenAddress,
        Address httpListenAddress,
        String dataDirectory,
        Map<NodeId, Address> dialOverrides) {
    public NodePlacement {
        if (region < 1 || region > NodeId.REPLICA_COUNT) {
            throw new IllegalArgumentException("region of " + id + " must be 1 to 3, got: " + region);
        }
    }

    /** Returns a placement that listens on {@code host}, and keeps its data in {@code data/<id>}. */
    public static NodePlacement ofHost(NodeId id, int region, String host, int peerPort, int httpPort) {
        return new NodePlacement(
                id, region, host, new Address(host, peerPort), new Address(host, httpPort), "data/" + id, Map.of());
    }

    public NodePlacement withDialOverrides(Map<NodeId, Address> overrides) {
        return new NodePlacement(
                id, region, advertisedHost, peerListenAddress, httpListenAddress, dataDirectory, overrides);
    }

    public Address getPeerAddress() {
        return new Address(advertisedHost, peerListenAddress.port());
    }

    /** Returns the base URL of the node's HTTP API, without a trailing slash. */
    public URI getUrl() {
        return URI.create(
                httpListenAddress.isLoopback()
                        ? "http://" + httpListenAddress
                        : "https://" + new Address(advertisedHost, httpListenAddress.port()));
    }
}
