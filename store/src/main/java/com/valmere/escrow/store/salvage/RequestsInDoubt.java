package com.valmere.escrow.store.salvage;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.OperationRule;
import com.valmere.escrow.protocol.PartitionRule;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.EncodedRequest;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A request is in doubt if a disk holds its Raft entry, but none holds its outcome or the state to compute it from. Its till
 * may hold an acceptance, or may have abandoned it, so a salvage lists it for the operator.
 */
public final class RequestsInDoubt {
    private static final int MAX_PAGE_REQUEST_COUNT = 500;
    private static final int MAX_PAGE_SIZE_BYTES = 128 << 10;

    private RequestsInDoubt() {}

    /** Returns the attempts among {@code commands} that can have been answered with an acceptance. */
    static List<StoreCommand> parseAcceptableAttempts(List<ByteString> commands) throws IOException {
        List<StoreCommand> attempts = new ArrayList<>();
        for (ByteString bytes : commands) {
            StoreCommand command = StoreCommand.parseFrom(bytes);
            if (command.hasAttempt() && isAcceptable(command.getAttempt())) {
                attempts.add(command);
            }
        }
        return attempts;
    }

    /** A request is attempted again after a borrow or a timeout. Keeps the first attempt of each. */
    public static List<StoreCommand> removeRepetitions(Stream<StoreCommand> requests) {
        Map<Map.Entry<Identity, Long>, StoreCommand> distinct = new LinkedHashMap<>();
        requests.forEach(request -> distinct.putIfAbsent(
                Map.entry(
                        RequestKey.of(request).identity(), request.getAttempt().getFingerprint()),
                request));
        return List.copyOf(distinct.values());
    }

    /** Returns as many of the {@code requests} from {@code startIndex} on as fit one HTTP request. */
    public static List<StoreCommand> getPage(List<StoreCommand> requests, int startIndex) {
        List<StoreCommand> page = new ArrayList<>();
        int sizeBytes = 0;
        for (int i = startIndex;
                i < requests.size() && page.size() < MAX_PAGE_REQUEST_COUNT && sizeBytes < MAX_PAGE_SIZE_BYTES;
                i++) {
            page.add(requests.get(i));
            sizeBytes += requests.get(i).getSerializedSize();
        }
        return page;
    }

    /** Returns a page that has {@code requests} as accepted, at the start of the first one's generation. The hubs find the sale of each void. */
    public static LogPage encodePage(int store, List<StoreCommand> requests) {
        BlockEncoder encoder = new BlockEncoder(store, requests.getFirst().getRestartPosition());
        for (StoreCommand command : requests) {
            EncodedRequest encoded = command.getAttempt().getRequest();
            TillRequest request = RequestCodec.decodeRequest(encoded);
            Identity replaces =
                    encoded.hasReplacedMovement() ? RequestCodec.decodeIdentity(encoded.getReplacedMovement()) : null;
            encoder.add(new RecordedOperation(
                    encoder.getLastPosition() + 1,
                    getOriginalTimeMs(command),
                    Mode.PARTITIONED,
                    request,
                    null,
                    List.of(),
                    command.getFormatVersion() >= FormatVersion.V3,
                    StockOutcome.NONE.withReplaces(replaces)));
        }
        return LogPage.newBuilder()
                .setBlock(encoder.finish(encoder.getLastPosition()).getBytes())
                .setIsInDoubt(true)
                .build();
    }

    /** Returns the time of the till's own attempt, also if {@code command} is a node's retry of it. */
    static long getOriginalTimeMs(StoreCommand command) {
        return command.getAttempt().getIsSpeculative()
                ? command.getAttempt().getOriginalTimeMs()
                : command.getWallTimeMs();
    }

    /** A hub decides a signup or a gift-card issue, in a later entry. See {@link Doubts#withPendingIntents}. */
    private static boolean isAcceptable(Attempt attempt) {
        EncodedRequest request = attempt.getRequest();
        if (request.hasBalanceOperation()) {
            BalanceOperation change = RequestCodec.decodeBalanceOperation(request);
            return attempt.hasKeyStatus()
                    ? attempt.getKeyStatus().getExists()
                    : !change.getVerifiedParty().isPresent()
                            || OperationRule.of(change).getRule() == PartitionRule.ALLOW;
        }
        return request.getType() != EncodedRequest.Type.TYPE_ACCOUNT_SIGNUP
                && request.getType() != EncodedRequest.Type.TYPE_GIFT_CARD_ISSUE
                && (attempt.getUnknownSkusCount() == 0
                        || (request.getPendingLinesCount() > 0 && !request.getIsFound()));
    }
}
