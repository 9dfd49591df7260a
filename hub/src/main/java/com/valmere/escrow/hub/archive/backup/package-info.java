/** Copies the archive to the backup repository, and restores it from there. */
package com.valmere.escrow.hub.archive.backup;
