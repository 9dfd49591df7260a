/** A whole chain of processes on this machine. */
package com.valmere.escrow.localcluster;
