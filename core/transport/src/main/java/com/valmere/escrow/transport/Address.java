package com.valmere.escrow.transport;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.InetSocketAddress;

/** A TCP endpoint, written as {@code host:port} or {@code [IPv6 address]:port}. */
public record Address(String host, int port) {
    public static final String LOOPBACK_HOST = "127.0.0.1";

    public Address {
        if (host.isBlank() || port < 1 || port > 65_535) {
            throw new IllegalArgumentException(
                    "an address needs a host and a port from 1 to 65535, got: " + host + ":" + port);
        }
    }

    public static Address ofLoopback(int port) {
        return new Address(LOOPBACK_HOST, port);
    }

    @JsonCreator
    public static Address parse(String text) {
        int separatorIndex = text.lastIndexOf(':');
        String port = text.substring(separatorIndex + 1);
        if (separatorIndex < 0 || !port.matches("\\d{1,5}")) {
            throw new IllegalArgumentException("an address looks like host:port, got: " + text);
        }
        return new Address(text.substring(0, separatorIndex).replaceAll("^\\[|]$", ""), Integer.parseInt(port));
    }

    /** Blocks on a name lookup, unless the host is an IP address. The result is unresolved if the lookup fails. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    public boolean isLoopback() {
        InetSocketAddress resolved = resolve();
        return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
    }

    @JsonValue
    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
