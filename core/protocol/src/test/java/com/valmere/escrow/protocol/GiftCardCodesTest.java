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
        assertThat(GiftCardCodes.getSuffix(code)).isEqualTo("****");
    }

    @Test
    void theHistoryRecordsTheSuffixOfEveryGeneratedCode() {
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 5_000; i++) {
            String code = GiftCardCodes.generateCode(random);

            assertThat(GiftCardCodes.getSuffix(code)).isEqualTo(code.substring(16));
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
