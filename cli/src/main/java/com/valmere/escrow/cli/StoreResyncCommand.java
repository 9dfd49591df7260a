package com.valmere.escrow.cli;

import com.valmere.escrow.admin.salvage.Diagnosis;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "resync",
        description = {
            "Completes a restore of the hubs: merges the stores' operations since the backup, and gives the stores new slices.",
            "It is 'store salvage' for every store, whatever the findings. The stores' nodes keep running, and their tills get"
                    + " 503 for a short time. It is safe to repeat."
        },
        footer = {"  escrow store resync --dir chain --catalog-only", "  escrow store resync --dir chain"})
final class StoreResyncCommand extends StoreRestartCommand {
    @Option(
            names = "--catalog-only",
            description =
                    "Only recreate the items and blocks since the backup. Run this first, and then repeat the imports"
                            + " and adjustments, because the stores' operations depend on them.")
    private boolean isCatalogOnly;

    @Override
    boolean isCatalogOnly() {
        return isCatalogOnly;
    }

    @Override
    boolean needsRestart(Diagnosis diagnosis) {
        return true;
    }
}
