package com.valmere.escrow.admin.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * One node in the output of {@code cluster status --json}.
 *
 * @param pid null unless the node runs on this machine
 * @param isResponding whether the node answered {@code GET /v1/status}
 * @param mode a responding store node's mode
 */
public record NodeStatus(
        String id,
        String role,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer store,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer hub,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer shard,
        URI url,
        @Nullable Long pid,
        String dataDirectory,
        boolean isLeader,
        boolean isResponding,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String mode) {}
