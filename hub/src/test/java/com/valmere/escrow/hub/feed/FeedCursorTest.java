package com.valmere.escrow.hub.feed;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.hub.wire.FeedPart;
import com.valmere.escrow.hub.wire.FeedPosition;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.runtime.http.Problem;
import java.util.Base64;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedCursorTest {
    @Test
    void acceptsAValidState() {
        String text = encodeState(createValidState());

        assertThat(FeedCursor.parseCursor(text, null, 1).formatCursor()).isEqualTo(text);
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"hub", "1-2"})
    void cursorWithoutAChainIsAcceptedAndThenBelongsToThatChain(@Nullable String sources) {
        String text = FeedCursor.parseCursor(encodeState(createValidState()), null, 1)
                .bindToChain(5)
                .formatCursor();

        FeedCursor cursor = FeedCursor.parseCursor(text, sources, 1).bindToChain(0);

        assertThatThrownBy(() -> cursor.bindToChain(6)).isInstanceOf(Problem.class);
        assertThat(cursor.bindToChain(5)).isSameAs(cursor);
    }

    @ParameterizedTest
    @ValueSource(strings = {"hub", "1-65535"})
    void allSourcesRefuseANarrowedCursor(String sources) {
        String whole = FeedCursor.parseCursor(null, null, 1).formatCursor();
        String narrowed = FeedCursor.parseCursor(null, sources, 1).formatCursor();

        assertThat(FeedCursor.parseCursor(whole, "all", 1).formatCursor()).isEqualTo(whole);
        assertThatThrownBy(() -> FeedCursor.parseCursor(narrowed, "all", 1)).isInstanceOf(Problem.class);
    }

    @Test
    void convertsBetweenDenseAndSparseText() {
        String dense = encodeState(createValidState()
                .setLastStore(65_535)
                .addAllPositions(Collections.nCopies(65_533, 0L))
                .addPositions(9));

        String sparse = FeedCursor.parseCursor(dense, null, 1).formatCursor();

        assertThat(sparse).startsWith("2.").hasSizeLessThan(100);
        FeedCursor parsed = FeedCursor.parseCursor(sparse, null, 1);
        assertThat(parsed.streamStores().mapToLong(parsed::getPosition).toArray())
                .hasSize(65_535)
                .startsWith(7, 0)
                .endsWith(0, 9)
                .containsOnlyOnce(7, 9);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sparseTextKeepsTheReadPositionUntilItIsReachedOrReleased(boolean isReleased) {
        FeedCursor cursor = FeedCursor.parseCursor(null, null, 1);
        cursor.advancePositions(createPart(9).build());
        cursor.applyLossyRestore(1, 1, 100);
        cursor.advancePositions(createPart(6).build());
        cursor.applyLossyRestore(1, 1, 200);

        FeedCursor parsed = FeedCursor.parseCursor(cursor.formatCursor(), null, 1);

        assertThat(parsed.getPosition(60_000)).isZero();
        assertThat(parsed.createQuery(1, 60_000, 1).getReadPositionsMap()).isEqualTo(Map.of(60_000, 9L));
        parsed.advancePositions((isReleased ? createPart(2).addUnfilteredStores(60_000) : createPart(9)).build());
        assertThat(parsed.createQuery(1, 60_000, 1).getReadPositionsMap()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 65_535, Integer.MAX_VALUE})
    void refusesAnOmittedCountOutOfRange(int omittedCount) {
        String text = "2"
                + encodeState(createValidState().addOmittedCounts(omittedCount)).substring(1);

        assertThatThrownBy(() -> FeedCursor.parseCursor(text, null, 1)).isInstanceOf(Problem.class);
    }

    /** The checksum is no signature, and the first store decides how many positions a hub allocates. */
    @ParameterizedTest
    @MethodSource("listInvalidStates")
    void refusesAFieldOutOfRangeDespiteACorrectChecksum(FeedPosition.Builder state) {
        assertThatThrownBy(() -> FeedCursor.parseCursor(encodeState(state), null, 1))
                .isInstanceOf(Problem.class);
    }

    private static Stream<FeedPosition.Builder> listInvalidStates() {
        return Stream.of(
                createValidState().setFirstStore(-2_000_000_000),
                createValidState().setLastStore(Integer.MAX_VALUE),
                createValidState().setNextStore(4),
                createValidState().setPositions(0, -1),
                createValidState().addRewoundCounts(-1),
                createValidState().setEntryIds(0, -1),
                createValidState().clearEntryTimesMs());
    }

    private static FeedPart.Builder createPart(long position) {
        return FeedPart.newBuilder()
                .setPositions(StorePositions.newBuilder().addStores(60_000).addPositions(position));
    }

    private static FeedPosition.Builder createValidState() {
        return FeedPosition.newBuilder()
                .setFirstStore(1)
                .setLastStore(3)
                .setNextStore(3)
                .addPositions(7)
                .addEntryIds(2)
                .addEntryTimesMs(9);
    }

    private static String encodeState(FeedPosition.Builder builder) {
        FeedPosition state = builder.build();
        return "1." + Base64.getUrlEncoder().withoutPadding().encodeToString(state.toByteArray()) + "."
                + Integer.toHexString(computeChecksum(state.toByteString()));
    }
}
