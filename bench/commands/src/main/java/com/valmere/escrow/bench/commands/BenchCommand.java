package com.valmere.escrow.bench.commands;

import com.valmere.escrow.cli.BenchProvider;
import picocli.CommandLine.Command;

@Command(
        name = "bench",
        description = {
            "Runs a benchmark scenario, checks every answer, and prints its figures last, as one line of key=value"
                    + " pairs. Exits 1 if a check fails.",
            "A scenario starts and removes a local chain of its own, unless --dir names a running one."
        },
        subcommands = {
            StoreBenchCommand.class,
            PeakCommand.class,
            BasketsCommand.class,
            FailoverCommand.class,
            StormCommand.class,
            FlashSaleCommand.class,
            OrdersCommand.class,
            FlapCommand.class,
            LongCutCommand.class,
            ImportBenchCommand.class,
            MembersCommand.class,
            HubBenchCommand.class,
        },
        footer = {"  escrow bench store", "  escrow bench peak --stores 12", "  escrow bench flash-sale --help"})
public final class BenchCommand implements BenchProvider {}
