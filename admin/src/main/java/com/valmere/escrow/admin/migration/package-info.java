/** Converts the hubs' data of releases up to 0.3.0, with the jars of 0.3.0. */
package com.valmere.escrow.admin.migration;
