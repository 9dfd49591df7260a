package com.valmere.escrow.hub.feed;

import com.valmere.escrow.hub.http.PublicGiftCardKeys;
import com.valmere.escrow.hub.ledger.LedgerView;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.UnavailableException;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.function.LongFunction;
import tools.jackson.core.JsonGenerator;

/** Writes the rows of an export, and the changes that they include, with the same fields for a balance's identifier. */
record BalanceWriter(LongFunction<String> skuOfKey, PublicGiftCardKeys giftCardKeys) {
    void writeRow(JsonGenerator json, LedgerView.Row row) {
        json.writeStartObject();
        writeIdentifier(json, row.key());
        json.writeNumberProperty("balance", row.balance());
        json.writeNumberProperty("imported", row.imported());
        json.writeBooleanProperty("is_parked", row.isParked());
        json.writeEndObject();
    }

    /** Writes nothing if {@code changeByKey} is empty. */
    void writeExportedChanges(JsonGenerator json, Long2LongMap changeByKey) {
        if (changeByKey.isEmpty()) {
            return;
        }
        json.writeArrayPropertyStart("already_exported");
        for (Long2LongMap.Entry entry : changeByKey.long2LongEntrySet()) {
            json.writeStartObject();
            writeIdentifier(json, entry.getLongKey());
            json.writeNumberProperty("change", entry.getLongValue());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    private void writeIdentifier(JsonGenerator json, long key) {
        if (Keys.isItem(key)) {
            json.writeStringProperty("sku", skuOfKey.apply(key));
        } else if (Keys.isAccount(key)) {
            json.writeStringProperty("account", Keys.formatAccount(key));
        } else {
            String publicKey = giftCardKeys.formatKey(key);
            if (publicKey == null) {
                throw new UnavailableException(
                        "a hub node cannot write a gift_card_key without its hub-secret.json, which 'escrow credentials renew-certificates' writes");
            }
            json.writeStringProperty("gift_card_key", publicKey);
        }
    }
}
