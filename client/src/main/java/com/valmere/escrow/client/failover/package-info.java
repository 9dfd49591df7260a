/**
 * Retries and hedges a request across equivalent nodes. The till client, the commands and the benchmarks share it. It is
 * not part of the client's stable API.
 */
package com.valmere.escrow.client.failover;
