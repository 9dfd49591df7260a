package com.valmere.escrow.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IdentifiersTest {
    @ParameterizedTest
    @CsvSource({
        "04252614, 042100005264",
        "01234505, 012000003455",
        "01234531, 012300000451",
        "01234543, 012340000053",
        "01234565, 012345000065"
    })
    void upcEAndUpcAFindEachOtherAfterThemselves(String upcE, String upcA) {
        assertThat(Skus.listLookupSkus(upcE)).containsExactly("000000" + upcE, "00" + upcA, upcA.substring(1));
        assertThat(Skus.listLookupSkus("0" + upcA)).containsExactly("00" + upcA, "000000" + upcE, upcA.substring(1));
    }

    /** A wrong check digit, an EAN-8, an EAN-13, a UPC-E in a mode that its UPC-A does not use, and article numbers. */
    @ParameterizedTest
    @ValueSource(strings = {"04252615", "96385074", "4006381333931", "01200133", "101446", "0425261X"})
    void otherSkusHaveOneForm(String sku) {
        assertThat(Skus.listLookupSkus(sku)).containsExactly(Skus.canonicalize(sku));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            101446.0          | decimals
            101446,00         | decimals
            101,446           | thousands
            1 014 460         | thousands
            1.01E+05          | scientific
            `milk `           | space
            '0123             | text marker
            ]E04006381333931  | symbology
            0 42100 00526 4   | 042100005264
            978-3-16-148410-0 | 9783161484100
            `#N/A`            | error value
            `#REF!`           | error value
            `#DIV/0!`         | error value
            `#NAME?`          | error value
            `#BEZUG!`         | error value
            `########`        | error value
            Err:502           | error value
            BR\uFFFDT         | U+FFFD
            １２３             | ASCII
            """)
    void namesTheDefectOfAnAlteredIdentifier(String identifier, String expectedText) {
        assertThat(Identifiers.findDefect(identifier).orElseThrow()).contains(expectedText);
    }

    @ParameterizedTest
    @ValueSource(strings = {"101446", "007", "1E5", "12.5", "702.611.45", "B-2", "12-34-56", "whole milk", "#10", "#A"})
    void acceptsAnOrdinaryIdentifier(String identifier) {
        assertThat(Identifiers.findDefect(identifier)).isEmpty();
    }

    @Test
    void typedGiftCardCodeHasTheKeyOfTheIssuedOneWithASecretOfVersion1() {
        GiftCardHasher hasher = new GiftCardHasher(new byte[GiftCardHasher.SECRET_SIZE_BYTES]);
        long key = hasher.computeKey("0123456789ABCDEFGH11");

        assertThat(hasher.computeKey(" o123-4567 89ab-cdef ghIl ")).isEqualTo(key);
        assertThat(hasher.computeKey("0123456789ABCDEFGH12")).isNotEqualTo(key);
    }

    @Test
    void derivedGiftCardCodeDependsOnEveryInput() {
        GiftCardHasher hasher = GiftCardHasher.createInsecure();
        byte[] seed = new byte[GiftCardHasher.SECRET_SIZE_BYTES];
        byte[] otherSecret = seed.clone();
        otherSecret[0] = 1;
        Identity identity = new Identity("7", 1);

        assertThat(Stream.of(
                        hasher.deriveCode(seed, identity, 5),
                        hasher.deriveCode(otherSecret, identity, 5),
                        new GiftCardHasher(otherSecret).deriveCode(seed, identity, 5),
                        hasher.deriveCode(seed, new Identity("8", 1), 5),
                        hasher.deriveCode(seed, new Identity("7", 2), 5),
                        hasher.deriveCode(seed, identity, 6)))
                .doesNotHaveDuplicates()
                .allMatch(code -> code.matches("[0-9A-HJKMNP-TV-Z]{20}"));
    }

    @Test
    void typedGiftCardCodeIsCanonicalizedToTheGeneratedOne() {
        GiftCardHasher hasher = GiftCardHasher.createInsecure();
        Random random = new Random(1);
        assertThat(Stream.generate(() -> hasher.generateCode(random)).limit(100))
                .allMatch(code -> hasher.canonicalizeCode(code).equals(code))
                .allMatch(code -> hasher.canonicalizeCode(
                                code.replace('0', 'o').replaceFirst("1", "-I").replace('1', 'l'))
                        .equals(code));
    }
}
