/** Background processes and ports on this machine. */
package com.valmere.escrow.admin.process;
