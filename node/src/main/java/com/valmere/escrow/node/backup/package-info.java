/** The backup repositories of a production node: a directory, and S3. */
package com.valmere.escrow.node.backup;
