/** {@code NodeContext} on virtual time, with injectable faults. A seed determines a whole run. */
package com.valmere.escrow.simulator;
