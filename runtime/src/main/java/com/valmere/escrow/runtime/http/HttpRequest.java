package com.valmere.escrow.runtime.http;

import org.jspecify.annotations.Nullable;

/** An authenticated request with its whole body. Parameters are percent-decoded. */
public interface HttpRequest {
    String getPathParameter(String name);

    @Nullable
    String getQueryParameter(String name);

    @Nullable
    String getHeader(String name);

    byte[] getBody();

    /** Returns whether the client has closed its connection, so that it no longer waits for the response. */
    boolean isAbandoned();
}
