package com.valmere.escrow.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.protocol.TillRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bodies in this class use ' for ". */
class OperationParserTest {
    private static final Map<String, Long> CATALOG = Map.of("milk", 1L, "04006381333931", 2L);
    private static final String SALE = "{'till':7,'sequence':3,'lines':[{'sku':'4006381333931','quantity':2}]}";

    private static final GiftCardHasher HASHER = GiftCardHasher.createInsecure();

    private final OperationParser parser =
            new OperationParser(sku -> CATALOG.getOrDefault(Skus.canonicalize(sku), -1L), HASHER);

    @Test
    void parsesEveryFieldOfASale() {
        String code = HASHER.generateCode(new Random(1));
        ParsedRequest parsed = parseRequest(OperationType.SALE, """
                {'till':'a','sequence':0,'reference':'r','business_date':'2027-01-31','account':'007',
                 'lines':[{'sku':'milk','quantity':2,'unit_price':0},{'quantity':1,'sku':'milk'}],
                 'earn_points':5,'redeem_points':6,'gift_card':{'code':'%s','amount':9}}""".formatted(code));

        Operation sale = new Operation.Sale(
                List.of(new Line(1, 2, 0), new Line(1, 1, Line.NO_PRICE)),
                Keys.ofAccount("007"),
                5,
                6,
                new Operation.GiftCardAmount(HASHER.computeKey(code), code.substring(16), 9));
        assertThat(parsed.request()).isEqualTo(new TillRequest(new Identity("a", 0), sale, "r", "2027-01-31"));
        assertThat(parsed.unknownSkus()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'till':'7','sequence':3,'lines':[{'sku':'4006381333931','quantity':2}]}",
                " { 'lines': [ {'quantity':2, 'sku':'04006381333931'} ],\n'sequence':3, 'till':7 } ",
                "{'till':7,'sequence':3,'earn_points':0,'account':null,'lines':[{'sku':'4006381333931','quantity':2}]}"
            })
    void equivalentBodiesHaveOneFingerprint(String body) {
        assertThat(parseRequest(OperationType.SALE, body)).isEqualTo(parseRequest(OperationType.SALE, SALE));
    }

    /** Outcomes on disk hold fingerprints: a new function would turn a till's retry into a conflict. */
    @Test
    void fingerprintIsStable() {
        assertThat(parseRequest(OperationType.SALE, SALE).fingerprint()).isEqualTo(-7707247977566645117L);
    }

    /** The expected key is the HMAC-SHA256 of the code. A new function would make every card unknown. */
    @Test
    void giftCardKeyIsStableAndDependsOnTheSecret() {
        byte[] body = encodeBody("{'code':'ABC'}");
        byte[] secret = new byte[GiftCardHasher.SECRET_SIZE_BYTES];
        secret[0] = 1;

        assertThat(new OperationParser(_ -> -1, new GiftCardHasher(secret))
                        .parseGiftCardLookup(body)
                        .key())
                .isEqualTo(Keys.ofGiftCard(0x6A5316BD9A13ECF0L))
                .isNotEqualTo(parser.parseGiftCardLookup(body).key());
    }

    @Test
    void fingerprintDependsOnTheTypeButNotOnTheCatalogOrANewCode() {
        long fingerprint = parseRequest(OperationType.SALE, SALE).fingerprint();
        ParsedRequest unknown =
                new OperationParser(_ -> -1, HASHER).parseRequest(OperationType.SALE, encodeBody(SALE), null);
        byte[] issue = encodeBody("{'till':1,'sequence':1,'amount':5}");

        assertThat(parseRequest(OperationType.WRITE_OFF, SALE).fingerprint()).isNotEqualTo(fingerprint);
        assertThat(unknown.fingerprint()).isEqualTo(fingerprint);
        assertThat(unknown.unknownSkus()).containsExactly("4006381333931");
        assertThat(parser.parseRequest(OperationType.GIFT_CARD_ISSUE, issue, "AAAA")
                        .fingerprint())
                .isEqualTo(parser.parseRequest(OperationType.GIFT_CARD_ISSUE, issue, "BBBB")
                        .fingerprint());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SALE            | sequence             | {'till':1,'sequence':-1}
            SALE            | sequence             | {'till':1,'sequence':1.0}
            SALE            | sequence             | {'till':1,'sequence':1e2}
            SALE            | sequence             | {'till':1,'sequence':'1'}
            SALE            | sequence             | {'till':1,'sequence':9223372036854775808}
            SALE            | sequence             | {'till':1,'sequence':1,'sequence':1}
            SALE            | till                 | {'till':'','sequence':1}
            SALE            | till                 | {'till':true}
            SALE            | till                 | {'till':'a\\n'}
            SALE            | till                 | {'till':null,'sequence':1,'lines':[]}
            SALE            | lines                | {'till':1,'sequence':1}
            SALE            | lines                | {'till':1,'sequence':1,'lines':[]}
            SALE            | lines                | {'lines':{}}
            SALE            | lines[0]             | {'lines':[[[[[]]]]]}
            SALE            | lines[0]             | {'lines':[null]}
            SALE            | lines[1].quantity    | {'lines':[{'sku':'milk','quantity':1},{'sku':'milk'}]}
            SALE            | lines[0].quantity    | {'lines':[{'sku':'milk','quantity':0}]}
            SALE            | lines[0].quantity    | {'lines':[{'sku':'milk','quantity':1000000000001}]}
            SALE            | lines[0].unit_price  | {'lines':[{'sku':'milk','quantity':1,'unit_price':-1}]}
            SALE            | lines[0].sku         | {'lines':[{'sku':4006381333931}]}
            SALE            | lines[0].till        | {'lines':[{'till':1}]}
            SALE            | redeem_point         | {'redeem_point':1}
            SALE            | restock              | {'restock':true}
            SALE            | account              | {'account':'12a'}
            SALE            | account              | {'account':'12345678901234567890'}
            SALE            | account              | {'till':1,'sequence':1,'lines':[],'redeem_points':1}
            SALE            | gift_card.amount     | {'gift_card':{'code':'A'}}
            SALE            | body                 | []
            SALE            | body                 | ``
            VOID            | original.store       | {'original':{'store':1}}
            VOID            | original             | {'till':1,'sequence':1,'original':{'till':'1','sequence':1}}
            RETURN          | original.store       | {'original':{'till':1,'sequence':1}}
            RETURN          | restock              | {'restock':1}
            DELIVERY        | reason               | {'reason':'stolen'}
            DELIVERY        | till                 | {'till':'escrow:pending-delivery','sequence':1,'lines':[]}
            DELIVERY        | till                 | {'till':'escrow:salvage','sequence':1,'lines':[]}
            WRITE_OFF       | reason               | {'reason':'found'}
            WRITE_OFF       | goods_in_hand        | {'goods_in_hand':true}
            RETURN          | account              | {'till':1,'sequence':1,'lines':[],'restore_points':1}
            RETURN          | original             | {'till':1,'sequence':1,'lines':[],'restore_points':1,'account':'1'}
            RETURN          | original             | {'till':1,'sequence':1,'lines':[],'gift_card':{'code':'A','amount':1}}
            COUNT           | lines[0].quantity    | {'lines':[{'sku':'milk','quantity':-1}]}
            COUNT           | lines[1].sku         | {'lines':[{'sku':'milk','quantity':0},{'sku':'milk','quantity':1}]}
            COUNT           | lines[1].sku         | {'lines':[{'sku':'012345000065','quantity':0},{'sku':'01234565','quantity':1}]}
            ACCOUNT_SIGNUP  | account              | {'till':1,'sequence':1}
            GIFT_CARD_ISSUE | code                 | {'till':1,'sequence':1,'amount':1,'code':'CHOSEN'}
            GIFT_CARD_ISSUE | amount               | {'till':1,'sequence':1}
            GIFT_CARD_ISSUE | amount               | {'till':1,'sequence':1,'amount':1,'empty':true}
            SALE            | gift_cards           | {'gift_card':{'code':'A','amount':1},'gift_cards':[{'code':'B','amount':1}]}
            SALE            | gift_cards[1].amount | {'gift_cards':[{'code':'A','amount':1},{'code':'B'}]}
            SALE            | gift_cards[1].code   | {'till':1,'sequence':1,'lines':[],'gift_cards':[{'code':'A','amount':1},{'code':'A','amount':2}]}
            GIFT_CARD_LOAD  | amount               | {'amount':0}
            GIFT_CARD_BLOCK | code                 | {'till':1,'sequence':1}
            GIFT_CARD_BLOCK | gift_card_key        | {'gift_card_key':'gc_0000000000000001'}
            GIFT_CARD_BLOCK | gift_card_key        | {'till':1,'sequence':1,'code':'A','gift_card_key':'gc_c000000000000001'}
            GIFT_CARD_TRANSFER | to_code           | {'till':1,'sequence':1,'amount':1,'code':'ABCD1234','to_code':'abcd-1234'}
            POINT_ADJUSTMENT | reason              | {'reason':'gift'}
            POINT_ADJUSTMENT | points              | {'points':-1}
            POINT_ADJUSTMENT | points              | {'till':1,'sequence':1,'account':'1','points':0,'reason':'expiry'}
            POINT_ADJUSTMENT | to_account          | {'till':1,'sequence':1,'account':'1','points':1,'reason':'transfer'}
            POINT_ADJUSTMENT | to_account          | {'till':1,'sequence':1,'account':'1','points':1,'reason':'expiry','to_account':'2'}
            POINT_ADJUSTMENT | to_account          | {'till':1,'sequence':1,'account':'1','points':1,'reason':'transfer','to_account':'1'}
            SUPPLIER_CHARGE | amount               | {'amount':0}
            """)
    void invalidFieldIsNamed(OperationType type, String field, String body) {
        InvalidRequestException error = catchError(type, body);

        assertThat(error.getStatus()).isEqualTo(400);
        assertThat(error.getCode()).isEqualTo("invalid_field");
        assertThat(error.getField()).isEqualTo(field);
        assertThat(error).hasMessageStartingWith(field + " ");
    }

    @ParameterizedTest
    @ValueSource(strings = {SALE + "x", SALE + "{}", "{'till':7", "{'lines':[", "{'gift_card':{'code':SECRET}}"})
    void malformedJsonIsRefusedWithoutQuotingIt(String body) {
        InvalidRequestException error = catchError(OperationType.SALE, body);

        assertThat(error.getCode()).isEqualTo("malformed_json");
        assertThat(error).hasMessageNotContaining("SECRET");
    }

    @Test
    void lineCountIsLimited() {
        assertThat(parseRequest(OperationType.SALE, createSaleBody(Limits.MAX_LINE_COUNT))
                        .unknownSkus())
                .containsExactly("tea");
        assertThat(catchError(OperationType.SALE, createSaleBody(Limits.MAX_LINE_COUNT + 1))
                        .getStatus())
                .isEqualTo(413);
    }

    @Test
    void prefetchOmitsUnknownItems() {
        String body = "{'account':'5','lines':[{'sku':'tea','quantity':1},{'sku':'milk','quantity':3}]}";

        assertThat(parser.parsePrefetch(encodeBody(body)))
                .isEqualTo(new Prefetch(List.of(new Line(1, 3, Line.NO_PRICE)), Keys.ofAccount("5")));
        assertThat(catchThrowableOfType(InvalidRequestException.class, () -> parser.parsePrefetch(encodeBody("{}"))))
                .hasMessage("lines or account is required");
    }

    @Test
    void giftCardLookupReturnsTheKey() {
        assertThat(parser.parseGiftCardLookup(encodeBody("{'code':'ABC'}")).key())
                .isEqualTo(HASHER.computeKey("ABC"));
    }

    /** The parser would otherwise keep the name for the life of the process. */
    @Test
    void refusesALongFieldNameWhileReadingIt() {
        assertThat(catchError(OperationType.SALE, "{'" + "x".repeat(1_000) + "':1}"))
                .hasMessageContaining("is not valid JSON");
    }

    private static String createSaleBody(int lineCount) {
        String lines = String.join(",", Collections.nCopies(lineCount, "{'sku':'tea','quantity':1}"));
        return "{'till':1,'sequence':1,'lines':[" + lines + "]}";
    }

    private InvalidRequestException catchError(OperationType type, String body) {
        return catchThrowableOfType(InvalidRequestException.class, () -> parseRequest(type, body));
    }

    private ParsedRequest parseRequest(OperationType type, String body) {
        return parser.parseRequest(type, encodeBody(body), "NEWCODE");
    }

    private static byte[] encodeBody(String body) {
        return body.replace('\'', '"').getBytes(UTF_8);
    }
}
