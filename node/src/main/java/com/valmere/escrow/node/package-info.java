/** The process of a node: it gives a store or a hub its real clock, network and disk. */
package com.valmere.escrow.node;
