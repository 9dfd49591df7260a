/** The compressed, columnar blocks in which history is transferred and archived. */
package com.valmere.escrow.protocol.block;
