package com.valmere.escrow.cli;

import com.valmere.escrow.admin.launch.Installation;
import com.valmere.escrow.cli.demo.Demo;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
        name = "demo",
        description = {
            "Starts a small chain, sells, cuts a store off, causes an overrun, heals, audits and stops.",
            "It uses free ports and a temporary directory, and leaves nothing behind."
        },
        footer = "  escrow demo")
final class DemoCommand extends BaseCommand {
    @Override
    void execute() throws IOException {
        Installation.declareShortRun();
        Demo.runDemo(getOutput());
    }
}
