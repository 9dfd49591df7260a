package com.valmere.escrow.hub.outbox;

import org.jspecify.annotations.Nullable;

/** Where external actions go, and how they are sent. A null receiver is one that the deployment does not have. */
public record OutboxSettings(
        @Nullable Receiver supplier, @Nullable Receiver compensationWebhook, HttpSender httpSender) {}
