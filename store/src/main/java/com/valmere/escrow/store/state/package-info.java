/** The store's state machine: its catalog, slices, stock records and modes. */
package com.valmere.escrow.store.state;
