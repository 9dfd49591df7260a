package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.runtime.http.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A {@link LogPage} with its block decoded. Immutable. */
record DecodedPage(LogPage source, BlockHeader header, List<RecordedOperation> operations) {
    /** The salvaged operations, and a void for each, must fit one block. */
    private static final int MAX_OPERATION_COUNT = 2_000;

    static DecodedPage decodePage(LogPage page) {
        Block block = parseBlock(page);
        if (block.getHeader().getOperationCount() > MAX_OPERATION_COUNT
                || page.getItemKeysCount() != page.getSkusCount()) {
            throw describeMalformedPage();
        }
        List<RecordedOperation> operations = new ArrayList<>();
        try {
            new BlockDecoder(block, block.getAfterPosition(), block.getLastPosition())
                    .forEachRemaining(operations::add);
        } catch (MalformedBlockException _) {
            throw describeMalformedPage();
        }
        return new DecodedPage(page, block.getHeader(), operations);
    }

    static Block parseBlock(LogPage page) {
        try {
            return Block.parse(page.getBlock());
        } catch (MalformedBlockException _) {
            throw describeMalformedPage();
        }
    }

    static Problem describeMalformedPage() {
        return Problem.ofInvalidField("page", "must be the unchanged page of a store's GET /internal/logs/{name}");
    }

    /** Returns the log's event at {@code position}, if it has one. */
    Optional<EventStamp> findStamp(long position) {
        return source.getStampsList().stream()
                .filter(stamp -> stamp.getPosition() == position)
                .findAny();
    }

    /** Returns whether the page holds a confirmed request of which no log has an outcome. */
    boolean lacksOutcome() {
        return source.hasConfirmedId() && source.getIsInDoubt() && source.getIsLatestBranch();
    }
}
