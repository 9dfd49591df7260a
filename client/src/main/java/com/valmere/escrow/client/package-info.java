/** The Java till client, with failover and safe retries. Start at {@link com.valmere.escrow.client.TillClient}. */
package com.valmere.escrow.client;
