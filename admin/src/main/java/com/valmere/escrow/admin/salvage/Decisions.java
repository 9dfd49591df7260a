package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.hub.rebuild.SalvageStatus;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.store.salvage.RefusedSequences;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The operator's decisions on the unconfirmed operations of one store. */
public record Decisions(int store, List<Identity> confirmed, List<Identity> rejected, boolean rejectsUnreadableFiles) {
    public static final Decisions NONE = new Decisions(0, List.of(), List.of(), false);

    /** Throws unless each identity is among {@code listed}, and has one decision. */
    void validateIdentities(List<SalvageStatus.Unconfirmed> listed) {
        for (Identity identity :
                Stream.concat(confirmed.stream(), rejected.stream()).toList()) {
            String name = identity.till() + "/" + identity.sequence();
            if (confirmed.contains(identity) && rejected.contains(identity)) {
                throw new CommandException(name + " is given to both --confirm and --reject.");
            }
            if (listed.stream().noneMatch(operation -> operation.identity().equals(identity))) {
                throw new CommandException("store " + store + " has no unconfirmed operation " + name
                        + ". It is already decided, or no salvage has listed it.");
            }
        }
    }

    /** Returns one page for each decided operation among {@code listed}, in their order. */
    List<LogPage> createPages(List<SalvageStatus.Unconfirmed> listed) {
        List<LogPage> pages = new ArrayList<>();
        for (SalvageStatus.Unconfirmed operation : listed) {
            LogPage.Builder page = RefusedSequences.createEmptyPage(store);
            if (operation.lacksIdentity() ? rejectsUnreadableFiles : rejected.contains(operation.identity())) {
                pages.add(page.setRejectedId(operation.id()).build());
            } else if (!operation.lacksIdentity() && confirmed.contains(operation.identity())) {
                pages.add(page.setConfirmedId(operation.id()).build());
            }
        }
        return pages;
    }
}
