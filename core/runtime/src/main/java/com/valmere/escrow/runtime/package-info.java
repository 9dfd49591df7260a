/** {@code NodeContext}: the interfaces through which a node reaches time, threads, the network and the disk. */
package com.valmere.escrow.runtime;
