package com.valmere.escrow.protocol.block;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.DeliveryReason;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Fulfillment;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.StockEffect;
import com.valmere.escrow.protocol.StockOutcome;
import com.valmere.escrow.protocol.TillRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Generates every kind of operation, with values at and near the limits. */
final class RandomOperations {
    private static final List<String> TEXTS = List.of("", "7", "till-2030-01-01", "Käse \uD83E\uDDC0", "é".repeat(256));

    private static final List<StockEffect.Kind> KINDS = List.of(StockEffect.Kind.values());

    private final Random random;
    private final int version;
    private long position;

    RandomOperations(long seed) {
        this(seed, FormatVersion.CURRENT);
    }

    RandomOperations(long seed, int version) {
        this.version = version;
        random = new Random(seed);
    }

    List<RecordedOperation> createOperations(int count) {
        List<RecordedOperation> operations = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            position += 1 + random.nextInt(3);
            Operation operation = createOperation();
            TillRequest request = new TillRequest(
                    createIdentity(), operation, chooseOrNull(createText()), chooseOrNull("2030-01-01"));
            RecordedOperation recorded = new RecordedOperation(
                    position,
                    createNumber(Long.MAX_VALUE),
                    Flags.MODES.get(random.nextInt(3)),
                    request,
                    operation instanceof Operation.VoidSale ? chooseOrNull(createSale()) : null,
                    operation instanceof Operation.Sale sale && sale.hasGoodsInHand() ? createLines() : List.of());
            operations.add(version < FormatVersion.V4 ? recorded : addStockOutcome(recorded));
        }
        return operations;
    }

    private RecordedOperation addStockOutcome(RecordedOperation recorded) {
        Operation voided = null;
        if (recorded.isUnmatchedVoid()) {
            voided = chooseOrNull(
                    random.nextBoolean()
                            ? new Operation.Delivery(
                                    createLines(), DeliveryReason.of(random.nextBoolean(), random.nextBoolean()))
                            : new Operation.WriteOff(createLines(), random.nextBoolean()));
        }
        List<StockOutcome.CountedLine> countedLines = new ArrayList<>();
        List<StockEffect> effects = new ArrayList<>();
        for (Line line : recorded.withStock(new StockOutcome(List.of(), voided, List.of()))
                .getLines()) {
            if (recorded.request().operation() instanceof Operation.Count) {
                countedLines.add(new StockOutcome.CountedLine(
                                1 - createQuantity(),
                                createQuantity(),
                                chooseOrNull(createIdentity()),
                                1 - createQuantity())
                        .withOrdered(createQuantity()));
            }
            StockEffect.Kind kind = KINDS.get(random.nextInt(KINDS.size()));
            effects.add(new StockEffect(
                    line.itemKey(),
                    kind,
                    kind.hasStamp() ? createQuantity() : 0,
                    kind.hasStamp() && random.nextBoolean(),
                    random.nextBoolean() ? line.quantity() : -createQuantity()));
        }
        Operation operation = recorded.request().operation();
        boolean mayRebook = version >= FormatVersion.V5
                && (operation instanceof Operation.Delivery || operation instanceof Operation.WriteOff);
        return recorded.withStock(
                new StockOutcome(countedLines, voided, effects, mayRebook ? chooseOrNull(createIdentity()) : null));
    }

    private Operation.Count createCount() {
        Identity corrects = version < FormatVersion.V4 ? null : chooseOrNull(createIdentity());
        return new Operation.Count(
                createLines(), corrects, version < FormatVersion.V4 || (corrects == null && random.nextBoolean()));
    }

    private Operation createOperation() {
        if (version >= FormatVersion.V4 && random.nextInt(12) == 0) {
            return createBalanceOperation();
        }
        return switch (random.nextInt(version == FormatVersion.V1 ? 8 : 12)) {
            case 0 -> createSale();
            case 1 -> new Operation.VoidSale(createIdentity());
            case 2 ->
                new Operation.Return(
                        createLines(),
                        createAccountKey(),
                        createQuantity(),
                        random.nextBoolean(),
                        chooseOrNull(new Operation.OriginalSale(1 + random.nextInt(65_535), createIdentity())));
            case 3 ->
                new Operation.Delivery(
                        createLines(), random.nextBoolean() ? DeliveryReason.FOUND : DeliveryReason.DELIVERY);
            case 4 -> new Operation.WriteOff(createLines());
            case 5 -> new Operation.AccountSignup(random.nextLong());
            case 6 -> new Operation.GiftCardIssue(createGiftCard());
            case 7 -> new Operation.SupplierCharge(createText(), createQuantity());
            case 8 -> createCount();
            case 9 -> new Operation.WriteOff(createLines(), true);
            case 10 ->
                new Operation.Delivery(
                        createLines(),
                        DeliveryReason.TRANSFER,
                        Collections.nCopies(
                                random.nextInt(3), new PendingLine("Käse", createQuantity(), createQuantity() - 1)),
                        chooseOrNull(createIdentity()));
            default ->
                new Operation.Return(
                        createLines(),
                        createAccountKey(),
                        createQuantity(),
                        random.nextBoolean(),
                        new Operation.OriginalSale(1, createIdentity()),
                        createQuantity(),
                        createGiftCards());
        };
    }

    private Operation.Sale createSale() {
        return new Operation.Sale(
                createLines(),
                createAccountKey(),
                createQuantity(),
                createQuantity(),
                createGiftCards(),
                version > FormatVersion.V1 && random.nextBoolean(),
                version < FormatVersion.V4 ? Fulfillment.DEFAULT : createFulfillment());
    }

    private List<Operation.GiftCardAmount> createGiftCards() {
        return version < FormatVersion.V4
                ? Stream.ofNullable(chooseOrNull(createGiftCard())).toList()
                : Stream.generate(this::createGiftCard).limit(random.nextInt(4)).toList();
    }

    private BalanceOperation createBalanceOperation() {
        BalanceOperation.Kind[] kinds = BalanceOperation.Kind.values();
        return new BalanceOperation(
                kinds[random.nextInt(kinds.length)],
                BalanceOperation.Party.ofKey(createAccountKey()),
                new BalanceOperation.Party(random.nextLong(), "A1B2"),
                createQuantity());
    }

    private Fulfillment createFulfillment() {
        boolean isOrder = random.nextBoolean();
        return new Fulfillment(isOrder || random.nextBoolean(), isOrder, chooseOrNull(createIdentity()));
    }

    private List<Line> createLines() {
        return Stream.generate(() -> new Line(createNumber(0xFFFF_FFFFL), createQuantity(), createQuantity() - 1))
                .limit(random.nextInt(6))
                .toList();
    }

    private Operation.GiftCardAmount createGiftCard() {
        return new Operation.GiftCardAmount(random.nextLong(), "A1B2", createQuantity());
    }

    private Identity createIdentity() {
        return new Identity(createText(), createNumber(Long.MAX_VALUE));
    }

    private long createAccountKey() {
        return random.nextBoolean() ? Operation.NO_ACCOUNT : random.nextLong();
    }

    private long createQuantity() {
        return createNumber(Limits.MAX_QUANTITY);
    }

    private long createNumber(long max) {
        return switch (random.nextInt(4)) {
            case 0 -> max;
            case 1 -> Math.floorMod(random.nextLong(), max);
            default -> random.nextInt(4);
        };
    }

    private String createText() {
        return TEXTS.get(random.nextInt(TEXTS.size()));
    }

    private <T> T chooseOrNull(T value) {
        return random.nextBoolean() ? value : null;
    }
}
