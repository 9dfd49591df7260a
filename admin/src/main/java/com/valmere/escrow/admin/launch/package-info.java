/** Starts and stops node processes, and creates their ahead-of-time cache. */
package com.valmere.escrow.admin.launch;
