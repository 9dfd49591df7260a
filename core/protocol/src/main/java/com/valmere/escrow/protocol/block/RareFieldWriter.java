package com.valmere.escrow.protocol.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.valmere.escrow.protocol.BalanceOperation;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TransferLink;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the fields of a block that have no column of their own. A method with a result returns the field's {@link Flags}. */
record RareFieldWriter(ColumnWriter numbers, ColumnWriter textLengths, ColumnWriter textBytes) {
    int addBalanceOperation(BalanceOperation change) {
        numbers.add(change.kind().getCode());
        for (BalanceOperation.Party party : List.of(change.source(), change.target())) {
            numbers.add(party.key());
            addText(party.codeSuffix());
        }
        numbers.add(change.amount());
        return Flags.BALANCE_OPERATION;
    }

    int addGiftCards(List<Operation.GiftCardAmount> giftCards) {
        int flags = 0;
        if (giftCards.size() > 1) {
            numbers.add(giftCards.size());
            flags = Flags.HAS_SEVERAL_GIFT_CARDS;
        }
        for (Operation.GiftCardAmount giftCard : giftCards) {
            flags |= addGiftCard(giftCard);
        }
        return flags;
    }

    int addGiftCard(Operation.GiftCardAmount giftCard) {
        numbers.add(giftCard.key());
        addText(giftCard.codeSuffix());
        numbers.add(giftCard.amount());
        return Flags.HAS_GIFT_CARD;
    }

    void addOriginalIdentity(Identity identity) {
        addText(identity.till());
        numbers.add(identity.sequence());
    }

    int addTransferLink(@Nullable TransferLink link) {
        if (link == null) {
            return 0;
        }
        numbers.add(link.otherStore());
        addText(link.reference());
        return Flags.HAS_TRANSFER_LINK;
    }

    int addOptionalNumber(int number, int flag) {
        if (number == 0) {
            return 0;
        }
        numbers.add(number);
        return flag;
    }

    int addOptionalText(@Nullable String text, int flag) {
        if (text == null) {
            return 0;
        }
        addText(text);
        return flag;
    }

    void addText(String text) {
        byte[] bytes = text.getBytes(UTF_8);
        textLengths.add(bytes.length);
        for (byte value : bytes) {
            textBytes.add(Byte.toUnsignedInt(value));
        }
    }
}
