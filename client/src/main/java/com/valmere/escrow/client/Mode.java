package com.valmere.escrow.client;

import com.fasterxml.jackson.annotation.JsonProperty;

/** The state of a store's link to the hubs. Tills sell in every mode. */
public enum Mode {
    @JsonProperty("connected")
    CONNECTED,
    @JsonProperty("partitioned")
    PARTITIONED,
    @JsonProperty("recovery")
    RECOVERY
}
