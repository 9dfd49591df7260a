/** The {@code escrow} command. Its classes parse options and print results; the admin module does the work. */
package com.valmere.escrow.cli;
