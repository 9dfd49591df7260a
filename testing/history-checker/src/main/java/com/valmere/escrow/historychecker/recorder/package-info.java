/** The tills, operators and consumers whose requests and responses are recorded. */
package com.valmere.escrow.historychecker.recorder;
