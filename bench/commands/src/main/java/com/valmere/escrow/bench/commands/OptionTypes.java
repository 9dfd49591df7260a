package com.valmere.escrow.bench.commands;

import com.valmere.escrow.cli.Converters;
import com.valmere.escrow.traffic.SyntheticBaskets;
import com.valmere.escrow.traffic.TradingDays;
import java.math.BigDecimal;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Checks the numbers that scenarios take, so that a bad one is a usage error that names its option. */
final class OptionTypes {
    private static final int MAX_COUNT = 999_999_999;

    private OptionTypes() {}

    static final class PositiveNumber implements ITypeConverter<Double> {
        @Override
        public Double convert(String text) {
            if (!text.matches("\\d{1,9}(\\.\\d{1,6})?") || Double.parseDouble(text) == 0) {
                throw new TypeConversionException("'" + text + "' is not a positive number such as 30 or 0.5");
            }
            return Double.valueOf(text);
        }
    }

    static final class Count implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return Converters.parseInteger(text, 0, MAX_COUNT);
        }
    }

    static final class PositiveCount implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return Converters.parseInteger(text, 1, MAX_COUNT);
        }
    }

    static final class ItemCount implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return Converters.parseInteger(text, SyntheticBaskets.MIN_ITEM_COUNT, MAX_COUNT);
        }
    }

    static final class Day implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            return Converters.parseInteger(text, 1, TradingDays.DAY_COUNT);
        }
    }

    static final class Seconds implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Duration.ofMillis(Math.round(1_000 * new Converters.NonNegativeNumber().convert(text)));
        }
    }

    /** Converts Unix seconds to nanoseconds. */
    static final class UnixTime implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            if (!text.matches("[1-8]\\d{9}(\\.\\d{1,9})?")) {
                throw new TypeConversionException("'" + text + "' is not a Unix time in seconds, such as 1800000000");
            }
            return new BigDecimal(text).movePointRight(9).longValueExact();
        }
    }

    static final class PositiveSeconds implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return Duration.ofNanos(Math.round(1e9 * new PositiveNumber().convert(text)));
        }
    }
}
