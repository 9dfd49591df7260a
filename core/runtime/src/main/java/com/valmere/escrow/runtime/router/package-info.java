/** Dispatches an HTTP request to its handler, and turns a failure into a response. */
package com.valmere.escrow.runtime.router;
