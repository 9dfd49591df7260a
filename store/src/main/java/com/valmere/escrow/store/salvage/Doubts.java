package com.valmere.escrow.store.salvage;

import com.google.protobuf.ByteString;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.util.Base64;
import java.util.List;

/**
 * What the events of a log do not show.
 *
 * @param requests its {@link RequestsInDoubt}, in log order, including those that some outcome settles
 * @param damagedParts for the operator: the kinds of file that may have lost operations
 */
public record Doubts(List<StoreCommand> requests, List<String> damagedParts) {
    static final Doubts NONE = new Doubts(List.of(), List.of());

    /**
     * A page as the API returns it.
     *
     * @param requests commands in Base64; empty after the last
     */
    public record Page(List<String> requests, List<String> damagedParts) {
        public List<StoreCommand> decodeRequests() throws IOException {
            return RequestsInDoubt.parseAcceptableAttempts(requests.stream()
                    .map(text -> ByteString.copyFrom(Base64.getDecoder().decode(text)))
                    .toList());
        }
    }

    Page encodePage(int startIndex) {
        return new Page(
                RequestsInDoubt.getPage(requests, startIndex).stream()
                        .map(command -> Base64.getEncoder().encodeToString(command.toByteArray()))
                        .toList(),
                damagedParts);
    }
}
