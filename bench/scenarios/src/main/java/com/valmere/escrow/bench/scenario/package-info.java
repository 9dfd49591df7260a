/** The scenarios that need no package of their own, and the printing of figures. */
package com.valmere.escrow.bench.scenario;
