package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.store.salvage.SurvivingLog;

/** The log of a data directory that no node runs from. {@code name} is for the operator. */
public record StoppedLog(String name, SurvivingLog log) {}
