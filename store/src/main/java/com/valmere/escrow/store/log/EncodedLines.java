package com.valmere.escrow.store.log;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.store.wire.EncodedRequest;
import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The lines of a request, decoded on first use. Applying a sale reads only its columns, and so decodes none. */
final class EncodedLines extends AbstractList<Line> {
    private final EncodedRequest request;
    private @Nullable List<Line> lines;

    EncodedLines(EncodedRequest request) {
        this.request = request;
    }

    @Override
    public boolean isEmpty() {
        return request.getItemKeys().isEmpty();
    }

    @Override
    public int size() {
        return getLines().size();
    }

    @Override
    public Line get(int index) {
        return getLines().get(index);
    }

    private List<Line> getLines() {
        if (lines == null) {
            lines = RequestCodec.decodeLines(request);
        }
        return lines;
    }
}
