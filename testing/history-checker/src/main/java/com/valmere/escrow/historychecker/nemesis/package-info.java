/** Injects faults and disasters into a chain, and follows the runbooks that repair them. */
package com.valmere.escrow.historychecker.nemesis;
