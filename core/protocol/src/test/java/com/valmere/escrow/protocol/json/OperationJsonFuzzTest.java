package com.valmere.escrow.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.BalanceOperation.Party;
import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.OperationType;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.WriteOffReason;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperationJsonFuzzTest {
    private static final String CODE = "SECRET_1234";
    private static final List<OperationType> TYPES = List.of(OperationType.values());
    private static final int[] CODE_POINTS = "a7 \"\\/é€😀".codePoints().toArray();
    private static final byte[] SYNTAX_BYTES = "{}[]\",:\\-.e0 9tn".getBytes(UTF_8);

    private final OperationParser parser = new OperationParser(
            sku -> sku.matches("item-[1-9]") ? sku.charAt(5) - '0' : -1, GiftCardHasher.createInsecure());
    private final OperationWriter writer = new OperationWriter(key -> "item-" + key, _ -> CODE);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void writtenRequestsParseBackUnchanged(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int i = 0; i < 2_000; i++) {
            TillRequest request = createRequest(random);

            assertThat(parseBody(request, writer.encodeRequest(request)).request())
                    .isEqualTo(request);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void damagedBodyIsRefusedOrHasTheFingerprintOfItsContent(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int acceptedCount = 0;
        for (int i = 0; i < 10_000; i++) {
            TillRequest request = createRequest(random);
            byte[] body = writer.encodeRequest(request);
            ParsedRequest intact = parseBody(request, body);
            try {
                ParsedRequest damaged = parseBody(request, damageBody(body, random));
                acceptedCount++;
                assertThat(damaged.fingerprint() == intact.fingerprint())
                        .isEqualTo(damaged.request().equals(request));
            } catch (InvalidRequestException e) {
                assertThat(e.getStatus()).isEqualTo(400);
                assertThat(e).hasMessageStartingWith(e.getField());
            }
        }
        assertThat(acceptedCount).isBetween(100, 9_000);
    }

    @Test
    void historyMasksGiftCardCodes() {
        Operation sale = new Operation.Sale(List.of(new Line(1, 2, 3)), Keys.ofAccount("05"), 4, 0, createGiftCard(9));
        RecordedOperation recorded = new RecordedOperation(
                12, 1_500, Mode.RECOVERY, new TillRequest(new Identity("7", 8), sale, "r", null), null);

        byte[] entry = OperationWriter.encodeObject(
                json -> OperationWriter.ofHubHistory(key -> "item-" + key, Keys::formatGiftCard)
                        .writeRecordedFields(json, 3, recorded));

        assertThat(new String(entry, UTF_8)).isEqualTo("""
                {"store":3,"till":"7","sequence":8,"type":"sale","position":12,\
                "recorded_at":"1970-01-01T00:00:01.500Z","mode":"recovery","reference":"r",\
                "lines":[{"sku":"item-1","quantity":2,"unit_price":3}],"account":"05","earn_points":4,\
                "gift_card":{"code":"********","gift_card_key":"%s","amount":9}}""".formatted(
                        "gc_" + Long.toHexString(createGiftCard(9).key())));
    }

    private ParsedRequest parseBody(TillRequest original, byte[] body) {
        return parser.parseRequest(OperationType.of(original.operation()), body, CODE);
    }

    private static byte[] damageBody(byte[] body, SplittableRandom random) {
        if (random.nextInt(10) == 0) {
            return Arrays.copyOf(body, random.nextInt(body.length));
        }
        byte[] damaged = body.clone();
        for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
            damaged[random.nextInt(body.length)] =
                    random.nextBoolean() ? SYNTAX_BYTES[random.nextInt(SYNTAX_BYTES.length)] : (byte) random.nextInt();
        }
        return damaged;
    }

    private static TillRequest createRequest(SplittableRandom random) {
        List<Line> lines = Stream.generate(
                        () -> new Line(random.nextInt(1, 10), createQuantity(random), random.nextInt(-1, 500)))
                .limit(random.nextInt(1, 5))
                .toList();
        long accountKey = Keys.ofAccount(Long.toString(random.nextLong(Long.MAX_VALUE)));
        long amount = createQuantity(random);
        boolean flag = random.nextBoolean();
        Party account = Party.ofKey(accountKey);
        Party card = new Party(createGiftCard(0).key(), "****");
        Party lostCard = Party.ofKey(Keys.ofGiftCard(random.nextLong()));
        Operation operation = switch (TYPES.get(random.nextInt(TYPES.size()))) {
            case SALE ->
                new Operation.Sale(
                        lines,
                        accountKey,
                        random.nextInt(3),
                        amount,
                        flag ? createGiftCard(amount) : null,
                        random.nextBoolean());
            case VOID -> new Operation.VoidSale(createIdentity(random));
            case RETURN ->
                new Operation.Return(
                        lines,
                        accountKey,
                        amount,
                        random.nextBoolean(),
                        flag ? new Operation.OriginalSale(5, createIdentity(random)) : null,
                        flag ? random.nextInt(3) : 0,
                        flag && random.nextBoolean() ? List.of(createGiftCard(amount)) : List.of());
            case DELIVERY -> new Operation.Delivery(lines, DeliveryReason.of(flag, random.nextBoolean()));
            case WRITE_OFF ->
                new Operation.WriteOff(
                        lines, List.of(WriteOffReason.values()).get(random.nextInt(WriteOffReason.values().length)));
            case COUNT ->
                new Operation.Count(List.of(new Line(1, amount, Line.NO_PRICE), new Line(2, 0, Line.NO_PRICE)));
            case ITEM_BLOCK ->
                new Operation.ItemBlock(
                        lines.stream()
                                .map(line -> new Line(line.itemKey(), 0, Line.NO_PRICE))
                                .toList(),
                        flag);
            case ACCOUNT_SIGNUP -> new Operation.AccountSignup(accountKey);
            case GIFT_CARD_ISSUE -> new Operation.GiftCardIssue(createGiftCard(amount));
            case SUPPLIER_CHARGE -> new Operation.SupplierCharge(createText(random), amount);
            case POINT_ADJUSTMENT ->
                new BalanceOperation(
                        flag ? BalanceOperation.Kind.TRANSFER : BalanceOperation.Kind.EXPIRY,
                        account,
                        flag ? Party.ofKey(Keys.ofAccount("007")) : Party.NONE,
                        amount);
            case ACCOUNT_BLOCK -> new BalanceOperation(BalanceOperation.Kind.ACCOUNT_BLOCK, account, Party.NONE, 0);
            case GIFT_CARD_LOAD -> new BalanceOperation(BalanceOperation.Kind.GIFT_CARD_LOAD, Party.NONE, card, amount);
            case GIFT_CARD_TRANSFER ->
                new BalanceOperation(BalanceOperation.Kind.GIFT_CARD_TRANSFER, lostCard, card, amount);
            case GIFT_CARD_BLOCK ->
                new BalanceOperation(BalanceOperation.Kind.GIFT_CARD_BLOCK, flag ? card : lostCard, Party.NONE, 0);
        };
        return new TillRequest(
                createIdentity(random),
                operation,
                random.nextBoolean() ? createText(random) : null,
                random.nextBoolean() ? createText(random) : null);
    }

    private static Operation.GiftCardAmount createGiftCard(long amount) {
        return new Operation.GiftCardAmount(GiftCardHasher.createInsecure().computeKey(CODE), "****", amount);
    }

    private static Identity createIdentity(SplittableRandom random) {
        return new Identity(createText(random), random.nextLong(Long.MAX_VALUE));
    }

    private static long createQuantity(SplittableRandom random) {
        return random.nextBoolean() ? random.nextInt(1, 20) : Limits.MAX_QUANTITY - random.nextInt(2);
    }

    private static String createText(SplittableRandom random) {
        int[] codePoints = random.ints(random.nextInt(1, 9), 0, CODE_POINTS.length)
                .map(index -> CODE_POINTS[index])
                .toArray();
        return new String(codePoints, 0, codePoints.length);
    }
}
