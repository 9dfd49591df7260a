package com.valmere.escrow.cli;

import com.valmere.escrow.admin.salvage.Diagnosis;
import picocli.CommandLine.Command;

@Command(
        name = "resync",
        description = {
            "Completes a restore of the hubs: merges the stores' operations since the backup, and gives the stores new slices.",
            "It is 'store salvage' for every store, whatever the findings. The stores' nodes keep running, and their tills get"
                    + " 503 for a short time. It is safe to repeat."
        },
        footer = "  escrow store resync --dir chain")
final class StoreResyncCommand extends StoreRestartCommand {
    @Override
    boolean needsRestart(Diagnosis diagnosis) {
        return true;
    }
}
