/** The storage engine of a hub's statement index. */
package com.valmere.escrow.node.statements;
