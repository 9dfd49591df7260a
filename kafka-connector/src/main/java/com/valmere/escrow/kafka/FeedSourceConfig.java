package com.valmere.escrow.kafka;

import com.valmere.escrow.client.FeedClient;
import com.valmere.escrow.client.FeedPage;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.types.Password;
import org.jspecify.annotations.Nullable;

/** The connector's settings. An invalid one is a {@link ConfigException} that names it. */
final class FeedSourceConfig extends AbstractConfig {
    static final String URLS = "escrow.urls";
    static final String TOKEN = "escrow.token";
    static final String CA_FILE = "escrow.ca.file";
    static final String TOPIC = "topic";
    static final String SOURCES = "escrow.sources";
    static final String START_CURSOR = "escrow.start.cursor";
    static final String PAGE_SIZE = "escrow.page.size";
    static final String ON_RESTORE = "escrow.on.restore";

    static final String ALL_SOURCES = "all";
    static final int MAX_READER_COUNT = 256;

    private static final int MAX_STORE = 65_535;
    private static final Pattern STORE_RANGE = Pattern.compile("([1-9][0-9]{0,4})(?:-([1-9][0-9]{0,4}))?");

    static final ConfigDef DEFINITION = new ConfigDef()
            .define(
                    URLS,
                    ConfigDef.Type.LIST,
                    ConfigDef.NO_DEFAULT_VALUE,
                    FeedSourceConfig::validateUrls,
                    Importance.HIGH,
                    "The base URLs of hub nodes, nearest first. Name nodes of all three hubs.")
            .define(
                    TOKEN,
                    ConfigDef.Type.PASSWORD,
                    ConfigDef.NO_DEFAULT_VALUE,
                    FeedSourceConfig::validateToken,
                    Importance.HIGH,
                    "A token that may read at the hubs.")
            .define(
                    CA_FILE,
                    ConfigDef.Type.STRING,
                    "",
                    (name, file) -> HttpClientProvider.readCertificates((String) file),
                    Importance.HIGH,
                    "The path of the deployment's ca.pem at each worker, where it may be replaced at any time. If empty, the JVM's trust store is used.")
            .define(
                    TOPIC,
                    ConfigDef.Type.STRING,
                    ConfigDef.NO_DEFAULT_VALUE,
                    createPatternValidator(
                            "[a-zA-Z0-9._-]{1,249}", "must be 1 to 249 letters, digits, '.', '_' or '-'"),
                    Importance.HIGH,
                    "The topic that receives the entries.")
            .define(
                    SOURCES,
                    ConfigDef.Type.LIST,
                    ALL_SOURCES,
                    FeedSourceConfig::validateSources,
                    Importance.MEDIUM,
                    "'all', or the sources of parallel readers, such as 'hub,1-900,901-65535'. Once read, an element cannot change.")
            .define(
                    START_CURSOR,
                    ConfigDef.Type.STRING,
                    FeedClient.START_CURSOR,
                    createPatternValidator(
                            "0|[0-9]+\\.[A-Za-z0-9_-]+\\.[0-9a-f]+",
                            "must be 0, or the cursor of an export or a page of the feed"),
                    Importance.MEDIUM,
                    "Where a reader without an offset starts: 0, or the cursor of an export or a page of the feed.")
            .define(
                    PAGE_SIZE,
                    ConfigDef.Type.INT,
                    10_000,
                    ConfigDef.Range.between(1, 10_000),
                    Importance.LOW,
                    "The most entries in one request.")
            .define(
                    ON_RESTORE,
                    ConfigDef.Type.STRING,
                    "fail",
                    ConfigDef.ValidString.in("fail", "continue"),
                    Importance.MEDIUM,
                    "After a restore without a repository: 'fail' the task, or write a ledger_restored record and 'continue', which repeats entries.");

    FeedSourceConfig(Map<String, String> properties) {
        super(DEFINITION, properties, false);
    }

    List<URI> getUrls() {
        return getList(URLS).stream().map(URI::create).toList();
    }

    private static ConfigDef.Validator createPatternValidator(String regex, String requirement) {
        return (name, value) -> {
            if (!(value instanceof String text && text.matches(regex))) {
                throw new ConfigException(name, value, requirement);
            }
        };
    }

    private static void validateToken(String name, @Nullable Object value) {
        if (!(value instanceof Password token && token.value().matches("\\p{Graph}+"))) {
            throw new ConfigException(name, value, "must be printable ASCII characters without spaces");
        }
    }

    private static void validateUrls(String name, @Nullable Object value) {
        if (!(value instanceof List<?> urls)
                || urls.isEmpty()
                || !urls.stream().allMatch(url -> isBaseUrl(url.toString()))) {
            throw new ConfigException(name, value, "must be URLs without a path, such as https://hub-1.example:7000");
        }
    }

    private static boolean isBaseUrl(String text) {
        try {
            URI url = new URI(text);
            return text.matches("https?://[^/?#@]+/?") && url.getHost() != null && url.getPort() <= 65_535;
        } catch (URISyntaxException e) {
            return false;
        }
    }

    private static void validateSources(String name, @Nullable Object value) {
        if (!(value instanceof List<?> elements) || elements.isEmpty() || elements.size() > MAX_READER_COUNT) {
            throw new ConfigException(name, value, "must have 1 to " + MAX_READER_COUNT + " elements");
        }
        BitSet seenSources = new BitSet();
        for (Object element : elements) {
            BitSet sources = parseSources(element.toString());
            if (sources.isEmpty()) {
                throw new ConfigException(
                        name,
                        value,
                        "'" + element + "' must be all, hub, a store, or a range of stores within 1-" + MAX_STORE);
            }
            if (sources.intersects(seenSources)) {
                throw new ConfigException(name, value, "'" + element + "' overlaps an earlier element");
            }
            seenSources.or(sources);
        }
    }

    /** Returns the stores of {@code text}, with 0 for the hub, or an empty set if it is invalid. */
    private static BitSet parseSources(String text) {
        BitSet sources = new BitSet();
        Matcher range = STORE_RANGE.matcher(text);
        if (text.equals(ALL_SOURCES)) {
            sources.set(0, MAX_STORE + 1);
        } else if (text.equals(FeedPage.HUB_SOURCE)) {
            sources.set(0);
        } else if (range.matches()) {
            int first = Integer.parseInt(range.group(1));
            int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
            if (first <= last && last <= MAX_STORE) {
                sources.set(first, last + 1);
            }
        }
        return sources;
    }
}
