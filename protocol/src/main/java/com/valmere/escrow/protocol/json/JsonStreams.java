package com.valmere.escrow.protocol.json;

import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** The source of this package's parsers and generators. Each thread reuses its own buffers. */
final class JsonStreams {
    static final JsonFactory FACTORY = JsonFactory.builder()
            .recyclerPool(JsonRecyclerPools.threadLocalPool())
            .build();

    private JsonStreams() {}
}
