package com.valmere.escrow.protocol.block;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.IdentityRanges;
import com.valmere.escrow.protocol.wire.TillRange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The identities of a store's operations, as ranges of sequences. Its size follows the number of <em>holes</em> between
 * those, which refusals and lost branches leave. Above {@link #MAX_HOLE_COUNT} it fills the oldest ones, and so becomes a
 * superset. Not thread-safe.
 */
public final class IdentitySet {
    /** About 200 kB when serialized. */
    static final int MAX_HOLE_COUNT = 65_536;

    private final Map<String, RangeSet> sequencesByTill = new TreeMap<>();
    private int rangeCount;
    private boolean isExact = true;

    public static IdentitySet parse(ByteString bytes) throws MalformedBlockException {
        IdentitySet identities = new IdentitySet();
        identities.addSerialized(bytes);
        return identities;
    }

    public void addIdentity(Identity identity) {
        addRange(identity.till(), identity.sequence() - 1, identity.sequence());
    }

    /** Adds each identity that the block of {@code header} may have, or may have had before it was pruned. */
    public void addHeader(BlockHeader header) throws MalformedBlockException {
        isExact = false;
        if (header.hasPrunedIdentities()) {
            addSerialized(header.getPrunedIdentities());
        } else {
            header.getTillsList()
                    .forEach(range -> addRange(range.getTill(), range.getMinSequence() - 1, range.getMaxSequence()));
        }
    }

    /** Returns false only if {@code identity} was never added. */
    public boolean mayContain(Identity identity) {
        RangeSet sequences = sequencesByTill.get(identity.till());
        return sequences != null && sequences.contains(identity.sequence());
    }

    /** Returns the ranges of the sequences of {@code till}, without its name. */
    public List<TillRange> listRanges(String till) {
        return sequencesByTill.getOrDefault(till, new RangeSet()).getRanges().entrySet().stream()
                .map(range -> TillRange.newBuilder()
                        .setMinSequence(range.getKey() + 1)
                        .setMaxSequence(range.getValue())
                        .build())
                .toList();
    }

    /** Returns whether {@link #mayContain} has no false positives. */
    public boolean isExact() {
        return isExact;
    }

    public ByteString toByteString() {
        IdentityRanges.Builder message = IdentityRanges.newBuilder().setIsExact(isExact);
        sequencesByTill.forEach((till, sequences) -> {
            IdentityRanges.Till.Builder ranges = message.addTillsBuilder().setTill(till);
            long previousBound = 0;
            for (Map.Entry<Long, Long> range : sequences.getRanges().entrySet()) {
                ranges.addBoundDeltas(range.getKey() - previousBound).addBoundDeltas(range.getValue() - range.getKey());
                previousBound = range.getValue();
            }
        });
        return message.build().toByteString();
    }

    private void addSerialized(ByteString bytes) throws MalformedBlockException {
        try {
            IdentityRanges message = IdentityRanges.parseFrom(bytes);
            isExact &= message.getIsExact();
            for (IdentityRanges.Till ranges : message.getTillsList()) {
                long last = 0;
                for (int index = 1; index < ranges.getBoundDeltasCount(); index += 2) {
                    long after = last + ranges.getBoundDeltas(index - 1);
                    last = after + ranges.getBoundDeltas(index);
                    addRange(ranges.getTill(), after, last);
                }
            }
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedBlockException("the identities are not IdentityRanges", e);
        }
    }

    private void addRange(String till, long after, long last) {
        addRange(sequencesByTill.computeIfAbsent(till, _ -> new RangeSet()), after, last);
        if (rangeCount - sequencesByTill.size() > MAX_HOLE_COUNT) {
            isExact = false;
            sequencesByTill.values().forEach(this::fillOlderHoles);
        }
    }

    private void addRange(RangeSet sequences, long after, long last) {
        rangeCount -= sequences.getRanges().size();
        sequences.addRange(after, last);
        rangeCount += sequences.getRanges().size();
    }

    private void fillOlderHoles(RangeSet sequences) {
        List<Long> afterBounds = List.copyOf(sequences.getRanges().keySet());
        addRange(sequences, afterBounds.getFirst(), afterBounds.get(afterBounds.size() / 2));
    }
}
