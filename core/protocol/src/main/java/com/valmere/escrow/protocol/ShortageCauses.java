package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.ShortageCause;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The causes of a shortage, as the APIs and the metrics name them. */
public final class ShortageCauses {
    /** Indexed by number. A store at format version 1 records the unspecified cause. */
    public static final List<ShortageCause> ALL = Stream.of(ShortageCause.values())
            .filter(cause -> cause != ShortageCause.UNRECOGNIZED)
            .toList();

    private ShortageCauses() {}

    public static String getApiName(ShortageCause cause) {
        return cause.name().substring("SHORTAGE_CAUSE_".length()).toLowerCase(Locale.ROOT);
    }
}
