package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.localcluster.supplier.StubSupplier;
import com.valmere.escrow.localcluster.supplier.StubSupplier.Behavior;
import java.io.IOException;
import java.net.BindException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "supplier",
        description = {
            "Runs a stub supplier on loopback, in the foreground, for trying out supplier charges.",
            "It records each POST in a file before it answers. A GET lists the record."
        },
        footer = {
            "  escrow supplier --port 7090 --record /tmp/charges.jsonl",
            "  escrow cluster up --dir /tmp/chain \\",
            "      --supplier-url http://127.0.0.1:7090/charges"
        })
final class SupplierCommand extends BaseCommand {
    private static final int MAX_PORT = 65_535;

    @Option(names = "--port", paramLabel = "PORT", description = "Default: any free port.")
    private int port;

    @Option(names = "--record", paramLabel = "FILE", required = true, description = "Created if it is absent.")
    private Path recordFile;

    @Option(names = "--no-deduplication", description = "Ignore Idempotency-Key, and run every request.")
    private boolean ignoresKeys;

    @Option(
            names = "--lost-reply-percent",
            paramLabel = "N",
            description = "Run this share of the charges without answering. Default: 0.")
    private int lostReplyPercent;

    @Override
    void execute() throws IOException {
        if (port < 0 || port > MAX_PORT) {
            throw createUsageError("--port must be from 0 to " + MAX_PORT + ".");
        }
        if (lostReplyPercent < 0 || lostReplyPercent > 100) {
            throw createUsageError("--lost-reply-percent must be from 0 to 100.");
        }
        try (StubSupplier supplier = StubSupplier.start(port, recordFile, !ignoresKeys)) {
            supplier.setBehavior(_ -> ThreadLocalRandom.current().nextInt(100) < lostReplyPercent
                    ? Behavior.LOSE_REPLY
                    : Behavior.ACCEPT);
            getOutput()
                    .printf("Listening at %s. Stop with Ctrl-C.%n", supplier.getUrl())
                    .flush();
            Thread.currentThread().join();
        } catch (BindException e) {
            throw new CommandException("port " + port + " is in use. Choose another with --port.", e);
        } catch (InterruptedException e) {
            throw CommandException.ofInterruption(e);
        }
    }
}
