/** The strict parser and the writer of operations as JSON. */
package com.valmere.escrow.protocol.json;
