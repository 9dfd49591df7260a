/** Checks a recorded history against each promise. */
package com.valmere.escrow.historychecker.checker;
