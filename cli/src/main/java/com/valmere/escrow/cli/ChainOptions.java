package com.valmere.escrow.cli;

import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.runtime.Timeouts;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code cluster up} and {@code init} that become {@link ChainSettings}. */
final class ChainOptions {
    private static final int DEFAULT_STORE_COUNT = 3;
    private static final int DEFAULT_SHARD_COUNT = 2;

    @Option(
            names = "--stores",
            paramLabel = "N",
            converter = Converters.StoreNumber.class,
            description = "The number of stores, each of three nodes. Default: " + DEFAULT_STORE_COUNT + ".")
    @Nullable
    Integer storeCount;

    @Option(
            names = "--shards",
            paramLabel = "K",
            converter = Converters.ShardCount.class,
            description = "The number of ledger shards, and so of nodes in each hub. It never changes. Default: "
                    + DEFAULT_SHARD_COUNT + ".")
    @Nullable
    Integer shardCount;

    @Option(
            names = "--supplier-url",
            paramLabel = "URL",
            converter = Converters.HttpUrl.class,
            description = "Receives supplier charges. Without it they stay pending.")
    private @Nullable URI supplierUrl;

    @Option(
            names = "--webhook-url",
            paramLabel = "URL",
            converter = Converters.HttpUrl.class,
            description = "Receives a notice of each compensation.")
    private @Nullable URI webhookUrl;

    @Option(
            names = "--deduplication-hours",
            paramLabel = "HOURS",
            converter = Converters.NonNegativeNumber.class,
            description = "How long the receivers remember an Idempotency-Key; 0 if they do not. After"
                    + " that, an attempt with an unknown outcome becomes in_doubt. Default: 0 for init, and forever"
                    + " for a local cluster.")
    private @Nullable Double deduplicationHours;

    @Option(
            names = "--supplier-credential-file",
            paramLabel = "FILE",
            description =
                    "A file on each hub host with one line: a bearer token, an Authorization value, or"
                            + " 'Header-Name: value'. It is read for each request to --supplier-url. Give it again with the URL of another server.")
    private @Nullable Path supplierCredentialFile;

    @Option(names = "--webhook-credential-file", paramLabel = "FILE", description = "The same for --webhook-url.")
    private @Nullable Path webhookCredentialFile;

    @Option(
            names = "--strict-tills",
            paramLabel = "BOOLEAN",
            arity = "1",
            description = "Whether a supplier charge needs the scope charges, and a gift-card issue a client_secret."
                    + " Default: true for init, and false for a local cluster.")
    private @Nullable Boolean hasStrictTills;

    private final long defaultDeduplicationWindowMs;

    ChainOptions(long defaultDeduplicationWindowMs) {
        this.defaultDeduplicationWindowMs = defaultDeduplicationWindowMs;
    }

    ChainSettings createSettings() {
        return applyStrictTills(applyReceivers(new ChainSettings(
                Objects.requireNonNullElse(shardCount, DEFAULT_SHARD_COUNT),
                Objects.requireNonNullElse(storeCount, DEFAULT_STORE_COUNT),
                Timeouts.DEFAULT,
                null,
                null)));
    }

    /** Returns {@code settings} with the value of {@code --strict-tills}, if that was given. */
    ChainSettings applyStrictTills(ChainSettings settings) {
        return hasStrictTills == null ? settings : settings.withStrictTills(hasStrictTills);
    }

    /** Returns {@code settings} with the receivers that were given as options. */
    ChainSettings applyReceivers(ChainSettings settings) {
        long inheritedWindowMs = Stream.of(settings.supplier(), settings.webhook())
                .filter(Objects::nonNull)
                .mapToLong(Receiver::deduplicationWindowMs)
                .reduce(defaultDeduplicationWindowMs, Math::min);
        Receiver supplier =
                updateReceiver("supplier", settings.supplier(), supplierUrl, supplierCredentialFile, inheritedWindowMs);
        Receiver webhook =
                updateReceiver("webhook", settings.webhook(), webhookUrl, webhookCredentialFile, inheritedWindowMs);
        // Only a receiver stores the window, so a URL that is added later would get the default.
        if (supplier == null && webhook == null && deduplicationHours != null && defaultDeduplicationWindowMs > 0) {
            throw new InvalidArgumentException("--deduplication-hours needs --supplier-url or --webhook-url.");
        }
        return settings.withReceivers(supplier, webhook);
    }

    /** Keeps the settings that no option replaces, except that a URL of another server does not get the credential. */
    private @Nullable Receiver updateReceiver(
            String name,
            @Nullable Receiver current,
            @Nullable URI url,
            @Nullable Path credentialFile,
            long inheritedWindowMs) {
        Receiver receiver = current;
        if (url != null) {
            receiver = current == null
                    ? new Receiver(url, inheritedWindowMs)
                    : new Receiver(
                            url,
                            current.deduplicationWindowMs(),
                            url.resolve("/").equals(current.url().resolve("/")) ? current.credentialFile() : null);
        }
        if (receiver == null) {
            if (credentialFile != null) {
                throw new InvalidArgumentException("--" + name + "-credential-file needs --" + name + "-url.");
            }
            return null;
        }
        return new Receiver(
                receiver.url(),
                deduplicationHours == null
                        ? receiver.deduplicationWindowMs()
                        : (long) (deduplicationHours * TimeUnit.HOURS.toMillis(1)),
                credentialFile == null
                        ? receiver.credentialFile()
                        : credentialFile.toAbsolutePath().toString());
    }
}
