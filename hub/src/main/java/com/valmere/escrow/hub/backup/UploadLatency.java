package com.valmere.escrow.hub.backup;

import com.valmere.escrow.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;

/**
 * Extends the waits for a repository that is slow but works, which would otherwise all time out. An output waits for the upload in
 * flight and then for its own. Confined to the event loop.
 */
final class UploadLatency {
    /** Leaves time for an answer within the timeout of an HTTP request. */
    private static final long MAX_WAIT_TIMEOUT_MS = 20_000;

    private static final int UPLOADS_PER_WAIT = 3;

    private final EventLoop loop;
    private long lastDurationMs;

    UploadLatency(EventLoop loop) {
        this.loop = loop;
    }

    /** Records the duration of {@code upload}, which has just started. A failure ends the extension. */
    <T> CompletableFuture<T> measureUpload(CompletableFuture<T> upload) {
        long startTimeMs = loop.getMonotonicTimeMs();
        return upload.whenComplete(
                (_, failure) -> lastDurationMs = failure == null ? loop.getMonotonicTimeMs() - startTimeMs : 0);
    }

    long getWaitTimeoutMs() {
        return Math.clamp(UPLOADS_PER_WAIT * lastDurationMs, BackupGate.WAIT_TIMEOUT_MS, MAX_WAIT_TIMEOUT_MS);
    }

    /** Returns 0 unless the repository is slow. */
    long getExtensionMs() {
        return getWaitTimeoutMs() - BackupGate.WAIT_TIMEOUT_MS;
    }
}
