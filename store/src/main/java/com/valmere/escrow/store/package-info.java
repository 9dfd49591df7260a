/** Assembles a store node, which is one of a store's three replicas. */
package com.valmere.escrow.store;
