package com.valmere.escrow.store.state;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/** A captured part of the state that is too large for a message. It is written on a background thread. */
interface SnapshotPart {
    void writeTo(CodedOutputStream output) throws IOException;
}
