/** The log of administrative actions. Each node writes its own, and the other nodes of its group keep copies. */
package com.valmere.escrow.runtime.actions;
