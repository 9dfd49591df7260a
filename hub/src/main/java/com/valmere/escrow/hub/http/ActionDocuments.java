package com.valmere.escrow.hub.http;

import com.valmere.escrow.hub.wire.Compensation;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.SupplierCharge;
import com.valmere.escrow.runtime.http.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** What a receiver sees of an external action. The hub API shows the same fields. */
public final class ActionDocuments {
    private ActionDocuments() {}

    public static Map<String, Object> describeRequest(ExternalAction action) {
        if (action.hasCompensationNotice()) {
            return describeCompensation(action.getCompensationNotice());
        }
        SupplierCharge charge = action.getSupplierCharge();
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("store", action.getStore());
        fields.put("till", charge.getTill());
        fields.put("sequence", charge.getSequence());
        fields.put("supplier", charge.getSupplier());
        fields.put("amount", charge.getAmount());
        if (charge.hasReference()) {
            fields.put("reference", charge.getReference());
        }
        if (charge.hasBusinessDate()) {
            fields.put("business_date", charge.getBusinessDate());
        }
        return fields;
    }

    public static Map<String, Object> describeCompensation(Compensation compensation) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("id", compensation.getId());
        if (Keys.isItem(compensation.getKey())) {
            fields.put("kind", "stock");
            fields.put("sku", compensation.getSku());
        } else if (Keys.isGiftCard(compensation.getKey())) {
            fields.put("kind", "gift_card");
            fields.put("gift_card_id", Long.toString(compensation.getGiftCardId()));
        } else {
            fields.put("kind", "points");
            fields.put("account", Keys.formatAccount(compensation.getKey()));
        }
        fields.put("store", compensation.getStore());
        fields.put("epoch", compensation.getEpoch());
        fields.put("quantity", compensation.getQuantity());
        fields.put("action", ApiValues.formatEnum(compensation.getAction(), "ACTION_"));
        fields.put("recorded_at", ApiValues.formatTime(compensation.getRecordedAtMs()));
        return fields;
    }

    /**
     * Returns the key under which every attempt is sent. A charge's key derives from the till's request, and not from
     * the action's id or a position, so it stays the same when restored hubs merge the charge again, even from another branch
     * of the store's log.
     */
    public static String getIdempotencyKey(ExternalAction action) {
        SupplierCharge charge = action.getSupplierCharge();
        Compensation notice = action.getCompensationNotice();
        List<Object> identity = action.hasSupplierCharge()
                ? List.of(
                        action.getStore(),
                        action.getHasIdentityKey() ? 0 : charge.getPosition(),
                        charge.getTill(),
                        charge.getSequence(),
                        charge.getSupplier(),
                        charge.getAmount())
                : List.of(notice.getId(), notice.getKey(), notice.getRecordedAtMs());
        if (charge.getHasRequestId() || action.getIsReusedIdentity()) {
            identity = List.of(identity, charge.getReference(), charge.getBusinessDate());
        }
        return UUID.nameUUIDFromBytes(Json.MAPPER.writeValueAsBytes(identity)).toString();
    }
}
