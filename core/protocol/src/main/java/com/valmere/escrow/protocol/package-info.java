/** Keys, operations, limits, and the rule for each operation in each mode. No I/O. */
package com.valmere.escrow.protocol;
