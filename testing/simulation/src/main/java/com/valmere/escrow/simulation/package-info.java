/** A chain of production nodes in the simulator. */
package com.valmere.escrow.simulation;
