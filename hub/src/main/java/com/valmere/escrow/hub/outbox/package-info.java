/** Delivers supplier charges and compensation notices to their receivers. */
package com.valmere.escrow.hub.outbox;
