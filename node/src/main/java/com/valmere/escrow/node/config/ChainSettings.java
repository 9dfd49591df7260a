package com.valmere.escrow.node.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.runtime.Timeouts;
import org.jspecify.annotations.Nullable;

/**
 * The settings that all nodes of a deployment share. The two counts never change.
 *
 * @param initialStoreCount stores 1 to this number exist from the start; later ones are opened through the hub API
 * @param supplier receives supplier charges, which stay pending while it is null
 * @param webhook receives compensation notices
 * @param strictTills whether a supplier charge needs the scope {@code charges}, and the issue of a generated code a {@code client_secret}.
 *     Null selects the default of {@link NodeConfig#hasStrictTills}, and is omitted, because earlier releases reject the field. See journal/bug-tokens-exceed-scopes.md.
 */
public record ChainSettings(
        int shardCount,
        int initialStoreCount,
        Timeouts timeouts,
        @Nullable Receiver supplier,
        @Nullable Receiver webhook,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean strictTills) {
    public static final int MAX_SHARD_COUNT = 64;

    public ChainSettings {
        if (shardCount < 1 || shardCount > MAX_SHARD_COUNT) {
            throw new IllegalArgumentException("shard_count must be 1 to " + MAX_SHARD_COUNT + ", got: " + shardCount);
        }
        if (initialStoreCount < 0 || initialStoreCount > Limits.MAX_STORE_COUNT) {
            throw new IllegalArgumentException(
                    "initial_store_count must be 0 to " + Limits.MAX_STORE_COUNT + ", got: " + initialStoreCount);
        }
    }

    /** Creates settings without {@code strictTills}. */
    public ChainSettings(
            int shardCount,
            int initialStoreCount,
            Timeouts timeouts,
            @Nullable Receiver supplier,
            @Nullable Receiver webhook) {
        this(shardCount, initialStoreCount, timeouts, supplier, webhook, null);
    }

    public ChainSettings withReceivers(@Nullable Receiver newSupplier, @Nullable Receiver newWebhook) {
        return new ChainSettings(shardCount, initialStoreCount, timeouts, newSupplier, newWebhook, strictTills);
    }

    public ChainSettings withReceiversOf(ChainSettings other) {
        return withReceivers(other.supplier, other.webhook);
    }

    /** Returns these settings without the receivers, whose URLs may hold secrets that a store does not need. */
    public ChainSettings withoutReceivers() {
        return withReceivers(null, null);
    }

    public ChainSettings withStrictTills(@Nullable Boolean isStrict) {
        return new ChainSettings(shardCount, initialStoreCount, timeouts, supplier, webhook, isStrict);
    }
}
