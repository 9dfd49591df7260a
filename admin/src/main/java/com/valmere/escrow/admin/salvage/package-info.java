/** Finds the operations that a store's disks hold and the hubs lack, and merges each one once. */
package com.valmere.escrow.admin.salvage;
