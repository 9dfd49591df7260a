package com.valmere.escrow.protocol;

/** Identifies an operation within one store. */
public record Identity(String till, long sequence) {}
