package com.valmere.escrow.protocol.json;

import static java.util.Objects.requireNonNull;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.BalanceOperation.Party;
import com.valmere.escrow.protocol.GiftCardHasher;
import com.valmere.escrow.protocol.Operation;
import java.util.Set;

/** The schemas of the {@link BalanceOperation}s, and the rules between their fields. */
record BalanceOperationParser(GiftCardHasher hasher) {
    private static final Set<Field> CARD_FIELDS = Set.of(Field.CODE, Field.GIFT_CARD_KEY);

    static final Schema POINT_ADJUSTMENT = OperationParser.createWriteSchema(
            Set.of(Field.ACCOUNT, Field.POINTS, Field.REASON), Set.of(Field.TO_ACCOUNT));
    static final Schema GIFT_CARD_LOAD = OperationParser.createWriteSchema(Set.of(Field.CODE, Field.AMOUNT), Set.of());
    static final Schema GIFT_CARD_TRANSFER =
            OperationParser.createWriteSchema(Set.of(Field.TO_CODE, Field.AMOUNT), CARD_FIELDS);
    static final Schema GIFT_CARD_BLOCK = OperationParser.createWriteSchema(Set.of(), CARD_FIELDS);

    static BalanceOperation createPointAdjustment(RequestFields fields) {
        BalanceOperation.Kind kind = requireNonNull(fields.adjustmentKind);
        boolean isTransfer = kind == BalanceOperation.Kind.TRANSFER;
        if (isTransfer == (fields.toAccountKey == Operation.NO_ACCOUNT)) {
            throw InvalidRequestException.ofField(
                    "to_account", isTransfer ? "is required with the reason transfer" : "needs the reason transfer");
        }
        if (fields.toAccountKey == fields.accountKey) {
            throw InvalidRequestException.ofField("to_account", "must differ from account");
        }
        if (fields.amount == 0 && kind != BalanceOperation.Kind.CLOSURE) {
            throw InvalidRequestException.ofField("points", "must be at least 1, except with the reason closure");
        }
        Party account = Party.ofKey(fields.accountKey);
        return kind == BalanceOperation.Kind.GOODWILL
                ? new BalanceOperation(kind, Party.NONE, account, fields.amount)
                : new BalanceOperation(kind, account, Party.ofKey(fields.toAccountKey), fields.amount);
    }

    static BalanceOperation createAccountBlock(RequestFields fields) {
        return new BalanceOperation(BalanceOperation.Kind.ACCOUNT_BLOCK, Party.ofKey(fields.accountKey), Party.NONE, 0);
    }

    BalanceOperation createLoad(RequestFields fields) {
        return new BalanceOperation(BalanceOperation.Kind.GIFT_CARD_LOAD, Party.NONE, getCard(fields), fields.amount);
    }

    BalanceOperation createTransfer(RequestFields fields) {
        Party source = getCard(fields);
        Party target = createCard(requireNonNull(fields.toCode));
        if (source.key() == target.key()) {
            throw InvalidRequestException.ofField("to_code", "must name another card");
        }
        return new BalanceOperation(BalanceOperation.Kind.GIFT_CARD_TRANSFER, source, target, fields.amount);
    }

    BalanceOperation createGiftCardBlock(RequestFields fields) {
        return new BalanceOperation(BalanceOperation.Kind.GIFT_CARD_BLOCK, getCard(fields), Party.NONE, 0);
    }

    /** Returns the card that {@code fields} name. The code of a lost card may be unknown, so its key from the history serves too. */
    Party getCard(RequestFields fields) {
        if (fields.code == null && fields.giftCardKey == 0) {
            throw InvalidRequestException.ofField("code", "or gift_card_key is required");
        }
        if (fields.code != null && fields.giftCardKey != 0) {
            throw InvalidRequestException.ofField("gift_card_key", "must be absent with code");
        }
        return fields.code == null ? Party.ofKey(fields.giftCardKey) : createCard(fields.code);
    }

    private Party createCard(String code) {
        return new Party(hasher.computeKey(code), hasher.getSuffix(code));
    }
}
