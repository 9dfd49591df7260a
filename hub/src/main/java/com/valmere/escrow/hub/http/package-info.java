/** The parsing of requests and the JSON values that a hub's endpoints share. */
package com.valmere.escrow.hub.http;
