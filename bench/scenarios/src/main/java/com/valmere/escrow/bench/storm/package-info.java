/** The storm: many stores reconnect at once, each with a long backlog. */
package com.valmere.escrow.bench.storm;
