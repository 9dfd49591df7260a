/** The store's copy of the roaming allowances. */
package com.valmere.escrow.store.allowances;
