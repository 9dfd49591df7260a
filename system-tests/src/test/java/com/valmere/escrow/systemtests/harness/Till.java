package com.valmere.escrow.systemtests.harness;

import com.valmere.escrow.cluster.api.ApiClient;

/** A till of a {@link TestChain}. */
public final class Till extends com.valmere.escrow.cluster.api.Till {
    public Till(ApiClient api, String name) {
        super(api, name);
    }
}
