package com.valmere.escrow.historychecker.checker;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import java.util.function.ToLongFunction;

/** The running sum or maximum of timestamped values, which starts at 0. Immutable. */
final class Timeline {
    private final NavigableMap<Long, Long> valuesByTimeUs = new TreeMap<>();

    private <T> Timeline(
            Collection<T> elements, ToLongFunction<T> timeUs, ToLongFunction<T> value, LongBinaryOperator operator) {
        elements.forEach(element ->
                valuesByTimeUs.merge(timeUs.applyAsLong(element), value.applyAsLong(element), operator::applyAsLong));
        long accumulated = 0;
        for (Map.Entry<Long, Long> entry : valuesByTimeUs.entrySet()) {
            accumulated = operator.applyAsLong(accumulated, entry.getValue());
            entry.setValue(accumulated);
        }
    }

    static <T> Timeline createSum(Collection<T> elements, ToLongFunction<T> timeUs, ToLongFunction<T> value) {
        return new Timeline(elements, timeUs, value, Math::addExact);
    }

    static <T> Timeline createMaximum(Collection<T> elements, ToLongFunction<T> timeUs, ToLongFunction<T> value) {
        return new Timeline(elements, timeUs, value, Math::max);
    }

    long getValueBefore(long timeUs) {
        Map.Entry<Long, Long> entry = valuesByTimeUs.lowerEntry(timeUs);
        return entry == null ? 0 : entry.getValue();
    }
}
