/** The till API's routes, which admit a request and forward it to the leader. */
package com.valmere.escrow.store.api;
