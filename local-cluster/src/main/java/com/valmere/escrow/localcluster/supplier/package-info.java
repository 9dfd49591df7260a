/** A stub supplier that records the charges that it receives. */
package com.valmere.escrow.localcluster.supplier;
