/** A deployment's directory: which node runs on which host, and the configuration and credentials of each. */
package com.valmere.escrow.admin.deployment;
