/** Has a store's follower compile the leader's code in advance, by selling at a private store in memory. */
package com.valmere.escrow.node.warmup;
