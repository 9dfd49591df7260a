package com.valmere.escrow.protocol.json;

import com.valmere.escrow.protocol.Line;
import java.util.List;

/** A hint of what a sale is about to need. It omits unknown items; {@code accountKey} may be {@code NO_ACCOUNT}. */
public record Prefetch(List<Line> lines, long accountKey) {}
