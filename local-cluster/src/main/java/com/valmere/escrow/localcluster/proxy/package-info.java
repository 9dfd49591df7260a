/** A TCP proxy between the nodes that cuts, delays and throttles their links. */
package com.valmere.escrow.localcluster.proxy;
