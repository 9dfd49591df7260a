package com.valmere.escrow.store.state;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/** A captured part of the state that is too large for a message. It is written on a background thread. */
interface SnapshotPart {
    SnapshotPart EMPTY = _ -> {};

    void writeTo(CodedOutputStream output) throws IOException;

    /** Called on the event loop once the part is no longer read. */
    default void releasePages() {}

    static SnapshotPart concatenateParts(SnapshotPart... parts) {
        return new SnapshotPart() {
            @Override
            public void writeTo(CodedOutputStream output) throws IOException {
                for (SnapshotPart part : parts) {
                    part.writeTo(output);
                }
            }

            @Override
            public void releasePages() {
                for (SnapshotPart part : parts) {
                    part.releasePages();
                }
            }
        };
    }
}
