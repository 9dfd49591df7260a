/** Verifies a deployment's backup repository, and restores the hubs from it. */
package com.valmere.escrow.admin.backup;
