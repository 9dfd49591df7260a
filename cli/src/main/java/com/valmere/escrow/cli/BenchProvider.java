package com.valmere.escrow.cli;

/** The service through which a jar outside the distribution provides the {@code bench} subcommand. */
public interface BenchProvider {}
