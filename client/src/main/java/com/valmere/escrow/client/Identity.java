package com.valmere.escrow.client;

/**
 * Identifies an operation within its store. Save it with the request before the first attempt, and never use it for
 * another request.
 */
public record Identity(String till, long sequence) {}
