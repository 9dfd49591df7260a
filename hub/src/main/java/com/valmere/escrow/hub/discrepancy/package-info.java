/** Finds and lists what an operator must review, such as returns that exceed their sale. */
package com.valmere.escrow.hub.discrepancy;
