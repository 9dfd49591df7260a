package com.valmere.escrow.runtime.actions;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.wire.ActionCursor;
import com.valmere.escrow.runtime.wire.ActionRange;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts a reader's position in each origin's log to and from the text of a cursor. */
final class CursorCodec {
    private CursorCodec() {}

    static String encodeCursor(Map<String, ActionRange> positions) {
        ByteString bytes =
                ActionCursor.newBuilder().putAllPositions(positions).build().toByteString();
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(Lines.encodeLine(bytes).toByteArray());
    }

    /** Throws a {@link Problem} unless {@code text} is an intact cursor of the logs of {@code origins}. */
    static Map<String, ActionRange> decodeCursor(@Nullable String text, List<NodeId> origins) {
        if (text == null) {
            return new TreeMap<>();
        }
        try {
            ByteString line = ByteString.copyFrom(Base64.getUrlDecoder().decode(text));
            ByteString bytes = Lines.getPayload(line);
            Map<String, ActionRange> positions =
                    new TreeMap<>(ActionCursor.parseFrom(bytes).getPositionsMap());
            if (Lines.encodeLine(bytes).equals(line)
                    && origins.stream().map(NodeId::toString).toList().containsAll(positions.keySet())) {
                return positions;
            }
        } catch (IllegalArgumentException | IndexOutOfBoundsException | InvalidProtocolBufferException _) {
            // Reported below, like a wrong checksum.
        }
        throw Problem.ofInvalidField("after", "must be the cursor of an earlier page from these nodes");
    }
}
