package com.valmere.escrow.cli;

import com.valmere.escrow.hub.audit.AuditEndpoint;
import com.valmere.escrow.node.config.ChainSettings;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.runtime.NodeId;
import java.net.URI;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and checks option values, so that a bad one is a usage error that names its option. */
public final class Converters {
    private Converters() {}

    static NodeId parseNodeId(String text) {
        try {
            return NodeId.parse(text);
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }

    /** Parses numbers and ranges, such as {@code 1,4-9}. */
    static StoreList parseStoreList(String text) {
        Set<Integer> stores = new TreeSet<>();
        for (String range : text.split(",", -1)) {
            String[] bounds = range.split("-", 2);
            int first = parseInteger(bounds[0], 1, Limits.MAX_STORE_COUNT);
            int last = parseInteger(bounds[bounds.length - 1], first, Limits.MAX_STORE_COUNT);
            IntStream.rangeClosed(first, last).forEach(stores::add);
        }
        return new StoreList(stores);
    }

    public static int parseInteger(String text, int minimum, int maximum) {
        int value = text.strip().matches("\\d{1,9}") ? Integer.parseInt(text.strip()) : -1;
        if (value < minimum || value > maximum) {
            throw new TypeConversionException("'" + text + "' is not a number from " + minimum + " to " + maximum);
        }
        return value;
    }

    public record StoreList(Set<Integer> stores) {}

    public static final class StoreNumber implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return parseInteger(text, 1, Limits.MAX_STORE_COUNT);
        }
    }

    static final class HubNumber implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return parseInteger(text, 1, NodeId.REPLICA_COUNT);
        }
    }

    public static final class ShardCount implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return parseInteger(text, 1, ChainSettings.MAX_SHARD_COUNT);
        }
    }

    static final class RetentionDays implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return parseInteger(text, AuditEndpoint.MIN_RETENTION_DAYS, AuditEndpoint.MAX_RETENTION_DAYS);
        }
    }

    static final class DeletionDelayDays implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return parseInteger(text, 0, AuditEndpoint.MAX_DELETION_DELAY_DAYS);
        }
    }

    static final class Port implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return parseInteger(text, 1, 65_535);
        }
    }

    public static final class NonNegativeNumber implements ITypeConverter<Double> {
        @Override
        public Double convert(String text) {
            if (!text.matches("\\d{1,6}(\\.\\d{1,3})?")) {
                throw new TypeConversionException("'" + text + "' is not a number such as 0, 20 or 2.5");
            }
            return Double.valueOf(text);
        }
    }

    static final class HostName implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            if (!text.matches("[A-Za-z0-9][A-Za-z0-9.-]*|[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:.]*")) {
                throw new TypeConversionException("'" + text + "' is not a host name or an IP address without a port");
            }
            return text;
        }
    }

    static final class HttpUrl implements ITypeConverter<URI> {
        @Override
        public URI convert(String text) {
            URI url = text.matches("https?://\\S+") ? URI.create(text) : null;
            if (url == null || url.getHost() == null) {
                throw new TypeConversionException("a URL must start with http://HOST or https://HOST");
            }
            return url;
        }
    }
}
