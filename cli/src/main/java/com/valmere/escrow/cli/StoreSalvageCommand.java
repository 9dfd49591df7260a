package com.valmere.escrow.cli;

import com.valmere.escrow.admin.salvage.Diagnosis;
import picocli.CommandLine.Command;

@Command(
        name = "salvage",
        description = {
            "Finds the stores whose disks hold operations that the hubs cannot merge: an old copy, a forked node, or a"
                    + " store that is ahead of restored hubs. Merges each such operation once, by its identity.",
            "All three hubs must run. The tills of those stores get 503 for a short time. It is safe to repeat or interrupt."
        },
        footer = {
            "  escrow store salvage --dir chain --dry-run",
            "  escrow store salvage --dir chain --from /mnt/old/store-4-2"
        })
final class StoreSalvageCommand extends StoreRestartCommand {
    @Override
    boolean needsRestart(Diagnosis diagnosis) {
        return diagnosis.needsSalvage();
    }
}
