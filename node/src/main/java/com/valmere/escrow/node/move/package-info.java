/** A node's part in the move of a hub node to another host. See journal/shard-move.md. */
package com.valmere.escrow.node.move;
