/** The archive's files: blocks, their journal, and compaction. */
package com.valmere.escrow.hub.archive.storage;
