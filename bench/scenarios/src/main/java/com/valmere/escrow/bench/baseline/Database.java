package com.valmere.escrow.bench.baseline;

import java.util.function.ObjLongConsumer;

/** A primary and two replicas that keep stock, points and outcomes. Nodes are numbered from 1, the primary first. */
interface Database {
    /** A connection to the primary, confined to one thread. */
    interface Session extends AutoCloseable {
        /**
         * Applies all of {@code transaction} or none, once for each identity, in one round trip. Returns when the
         * outcome is fsynced on two nodes.
         *
         * @return {@code new} or {@code replayed}, a space, and the outcome: {@code accepted POSITION},
         *     {@code insufficient_stock PRODUCT AVAILABLE} or {@code insufficient_points}
         */
        String execute(Transaction transaction);

        @Override
        void close();
    }

    /** Returns the number of sessions with which the database is fastest under saturation. */
    int getSessionCount();

    Session openSession();

    /** Returns once both replicas have applied every transaction. */
    void waitForReplicas();

    /** Passes the request body and the position of each accepted transaction that {@code node} has. */
    void scanHistory(int node, ObjLongConsumer<String> consumer);

    /** Returns the stock at {@code node}, by product index. */
    long[] readStock(int node);
}
