package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.store.salvage.SurvivingLog;

/**
 * The log of a data directory that no node runs from.
 *
 * @param name for the operator
 * @param isDiscarded whether the operator has declared the directory lost, so that its damage is no failure
 */
public record StoppedLog(String name, SurvivingLog log, boolean isDiscarded) {}
