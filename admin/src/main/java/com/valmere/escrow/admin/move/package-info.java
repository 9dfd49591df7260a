/** Moves a hub node to another host. See journal/shard-move.md. */
package com.valmere.escrow.admin.move;
