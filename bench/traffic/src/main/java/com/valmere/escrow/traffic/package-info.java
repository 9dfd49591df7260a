/** A seeded generator of retail traffic, with the products, shelves and accounts that fit it. No I/O. */
package com.valmere.escrow.traffic;
