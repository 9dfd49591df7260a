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
}
