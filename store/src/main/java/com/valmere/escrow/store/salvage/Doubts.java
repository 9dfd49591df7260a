package com.valmere.escrow.store.salvage;

import com.valmere.escrow.store.wire.PendingIntent;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;

/**
 * What the events of a log do not show.
 *
 * @param requests its {@link RequestsInDoubt}, in log order, including those that some outcome settles
 * @param damagedParts for the operator: the kinds of file that may have lost operations
 */
public record Doubts(List<StoreCommand> requests, List<String> damagedParts) {
    /** The element of {@code damagedParts} for a file that has only requests without outcomes. */
    public static final String TRUNCATED_FILE_PART = "file of truncated entries";

    static final Doubts NONE = new Doubts(List.of(), List.of());

    /**
     * A page as the API returns it.
     *
     * @param requests commands in Base64; empty after the last
     */
    public record Page(List<String> requests, List<String> damagedParts) {
        public List<StoreCommand> decodeRequests() throws IOException {
            List<StoreCommand> commands = new ArrayList<>();
            for (String text : requests) {
                commands.add(StoreCommand.parseFrom(Base64.getDecoder().decode(text)));
            }
            return commands;
        }
    }

    /** Adds signups and gift-card issues that have no outcome in this log. A lost branch may have got the shard's decision. */
    Doubts withPendingIntents(Collection<PendingIntent> intents) {
        List<StoreCommand> allRequests = new ArrayList<>(requests);
        for (PendingIntent intent : intents) {
            StoreCommand.Builder command = StoreCommand.newBuilder()
                    .setFormatVersion(intent.getOutcome().getFormatVersion())
                    .setWallTimeMs(intent.getOutcome().getRecordedAtMs());
            command.getAttemptBuilder()
                    .setRequest(intent.getOutcome().getRequest())
                    .setFingerprint(intent.getOutcome().getFingerprint());
            allRequests.add(command.build());
        }
        return new Doubts(allRequests, damagedParts);
    }

    /** A token with the scope repair may read a page. A salvage needs only the card's key. */
    private static StoreCommand removeGiftCardCode(StoreCommand command) {
        return command.toBuilder()
                .setAttempt(command.getAttempt().toBuilder().clearGiftCardCode())
                .build();
    }

    Page encodePage(int startIndex) {
        return new Page(
                RequestsInDoubt.getPage(requests, startIndex).stream()
                        .map(Doubts::removeGiftCardCode)
                        .map(command -> Base64.getEncoder().encodeToString(command.toByteArray()))
                        .toList(),
                damagedParts);
    }
}
