package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.valmere.escrow.protocol.wire.UnitOrigin;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnitOriginsTest {
    private static final long KEY = 1;

    @Test
    void theOldestOriginsAreJoinedWithoutLosingUnits() {
        List<UnitOrigin> origins = List.of();
        for (long position = 1; position <= UnitOrigins.MAX_ORIGIN_COUNT + 2; position++) {
            origins = UnitOrigins.listOrigins(List.of(new Line(KEY, position, Line.NO_PRICE)), origins, position, true);
        }

        assertThat(origins)
                .hasSize(UnitOrigins.MAX_ORIGIN_COUNT)
                .extracting(UnitOrigin::getPosition, UnitOrigin::getQuantity)
                .startsWith(tuple(1L, 3L), tuple(4L, 1L));
    }
}
