/** Disk files for data that can be computed again. */
package com.valmere.escrow.store.cache;
