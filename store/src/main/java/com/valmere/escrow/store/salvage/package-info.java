/** Reads the operations that a store's disks still hold. */
package com.valmere.escrow.store.salvage;
