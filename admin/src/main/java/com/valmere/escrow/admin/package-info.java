/** Utilities that the operator's tasks share: their exception, locks, polling and parallel calls. */
package com.valmere.escrow.admin;
