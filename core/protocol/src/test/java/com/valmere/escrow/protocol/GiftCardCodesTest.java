package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.json.OperationWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GiftCardCodesTest {
    private static final GiftCardHasher HASHER = GiftCardHasher.createInsecure();
    private static final GiftCardHasher VERSION_1_HASHER =
            new GiftCardHasher(new byte[GiftCardHasher.SECRET_SIZE_BYTES]);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "60357100000012348642",
                "6035 7100 0000 1234-8642",
                "GIFTCARD000012348642",
                "6035710000001234X7K2",
                "VM001234X7K2",
                "6035710000001234567864211"
            })
    void theHistoryRecordsNoPin(String code) {
        assertThat(HASHER.getSuffix(code)).isEqualTo("****");
        assertThat(VERSION_1_HASHER.getSuffix(code)).isEqualTo("****");
    }

    @Test
    void theHistoryRecordsNoPinOfACodeWithTheFormOfAGeneratedOne() {
        assertThat(HASHER.getSuffix("VM35710000001234X7K2")).isEqualTo("****");
    }

    /** The expected values are from Python's hmac module. */
    @Test
    void theCodesOfEachSecretVersionAreStable() {
        byte[] seed = new byte[GiftCardHasher.SECRET_SIZE_BYTES];
        Identity identity = new Identity("7", 1);

        assertThat(VERSION_1_HASHER.deriveCode(seed, identity, 5)).isEqualTo("BTWGDTFDJF1894DPWBN1");
        assertThat(VERSION_1_HASHER.deriveCode(seed, new Identity("7", 32), 5)).isEqualTo("6S6MEC1SPC4C99M94556");
        assertThat(HASHER.deriveCode(seed, identity, 5)).isEqualTo("BTWGDTFDJF189456DP68");
        assertThat(VERSION_1_HASHER.computeKey("CARDL000000000004711")).isEqualTo(Keys.ofGiftCard(0x1F81855A3C330EFEL));
    }

    @Test
    void theHistoryRecordsTheSuffixOfEveryGeneratedCode() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 5_000; i++) {
            String code = HASHER.generateCode(random);

            assertThat(HASHER.getSuffix(code)).isEqualTo(code.substring(16));
        }
    }

    @Test
    void theHistoryHidesAPinThatAnEarlierReleaseRecorded() {
        Operation issue = new Operation.GiftCardIssue(new Operation.GiftCardAmount(Keys.ofGiftCard(1), "8642", 500));
        TillRequest request = new TillRequest(new Identity("t", 1), issue, null, null);
        RecordedOperation recorded = new RecordedOperation(1, 0, Mode.CONNECTED, request, null, List.of(), true);

        byte[] body = OperationWriter.encodeObject(
                json -> new OperationWriter(_ -> "").writeRecordedFields(json, 1, recorded));

        assertThat(new String(body, StandardCharsets.UTF_8))
                .contains("\"********\"")
                .doesNotContain("8642");
    }
}
