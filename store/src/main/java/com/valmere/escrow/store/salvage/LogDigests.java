package com.valmere.escrow.store.salvage;

/** Unused. */
public final class LogDigests {}
