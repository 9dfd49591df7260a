/** The {@code escrow bench} subcommands. */
package com.valmere.escrow.bench.commands;
