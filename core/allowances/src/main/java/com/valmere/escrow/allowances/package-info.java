/** The roaming allowance of every account, as immutable segments that hubs publish and stores copy. */
package com.valmere.escrow.allowances;
