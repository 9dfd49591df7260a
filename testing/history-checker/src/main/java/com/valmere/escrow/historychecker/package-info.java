/** A black-box check of the promises under faults. It shares no code with the product. */
package com.valmere.escrow.historychecker;
