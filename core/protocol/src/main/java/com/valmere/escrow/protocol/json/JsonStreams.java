package com.valmere.escrow.protocol.json;

import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** The source of this package's parsers and generators. Each thread reuses its own buffers. */
final class JsonStreams {
    /** The factory remembers up to 6,000 field names, unknown ones too, and copies them all for each new one. */
    private static final int MAX_NAME_LENGTH = 128;

    static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNameLength(MAX_NAME_LENGTH)
                    .build())
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    private JsonStreams() {}
}
