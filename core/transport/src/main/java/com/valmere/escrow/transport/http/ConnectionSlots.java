package com.valmere.escrow.transport.http;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits a server's connections. At the limit, a new connection evicts the oldest one that has not used an API token, so
 * clients without one cannot lock out the others. Thread-safe.
 */
final class ConnectionSlots {
    private final int maxConnectionCount;
    private final Set<HttpConnection> authenticated = new HashSet<>();
    private final SequencedSet<HttpConnection> unauthenticated = new LinkedHashSet<>();

    /** The connections that wait for their 429, which have the same limit. */
    private final Set<HttpConnection> overLimit = new HashSet<>();

    ConnectionSlots(int maxConnectionCount) {
        this.maxConnectionCount = maxConnectionCount;
    }

    /**
     * Returns the new connection, or null if the caller must close the socket at once.
     *
     * @param connectionFactory takes whether the connection is over the limit
     */
    synchronized @Nullable HttpConnection addConnection(Function<Boolean, HttpConnection> connectionFactory) {
        boolean isOverLimit = authenticated.size() >= maxConnectionCount;
        if (isOverLimit && overLimit.size() >= maxConnectionCount) {
            return null;
        }
        if (!isOverLimit && authenticated.size() + unauthenticated.size() >= maxConnectionCount) {
            unauthenticated.removeFirst().close();
        }
        HttpConnection connection = connectionFactory.apply(isOverLimit);
        (isOverLimit ? overLimit : unauthenticated).add(connection);
        return connection;
    }

    synchronized void markAuthenticated(HttpConnection connection) {
        if (unauthenticated.remove(connection)) {
            authenticated.add(connection);
        }
    }

    synchronized void removeConnection(HttpConnection connection) {
        authenticated.remove(connection);
        unauthenticated.remove(connection);
        overLimit.remove(connection);
    }

    synchronized int getConnectionCount() {
        return authenticated.size() + unauthenticated.size() + overLimit.size();
    }

    synchronized List<HttpConnection> listConnections() {
        return Stream.of(authenticated, unauthenticated, overLimit)
                .flatMap(Set::stream)
                .toList();
    }
}
