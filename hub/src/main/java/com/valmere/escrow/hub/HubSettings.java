package com.valmere.escrow.hub;

import com.valmere.escrow.hub.backup.BackupSettings;
import com.valmere.escrow.hub.http.PublicGiftCardKeys;
import com.valmere.escrow.hub.outbox.HttpSender;
import com.valmere.escrow.hub.outbox.OutboxSettings;
import com.valmere.escrow.hub.outbox.Receiver;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a hub node. It must be equal on all hub nodes.
 *
 * @param initialStoreCount stores 1 to this number are open in a new ledger
 * @param supplier receives supplier charges; without one, they stay pending
 * @param compensationWebhook receives a notice of each compensation; without one, no notices are created
 */
public record HubSettings(
        int initialStoreCount,
        @Nullable Receiver supplier,
        @Nullable Receiver compensationWebhook,
        HttpSender httpSender,
        BackupSettings backup,
        PublicGiftCardKeys giftCardKeys) {
    /** Creates the settings of a simulated node. */
    public HubSettings(
            int initialStoreCount,
            @Nullable Receiver supplier,
            @Nullable Receiver compensationWebhook,
            HttpSender httpSender,
            BackupSettings backup) {
        this(initialStoreCount, supplier, compensationWebhook, httpSender, backup, PublicGiftCardKeys.createInsecure());
    }

    /** Creates the settings of a simulated node without a backup. */
    public HubSettings(
            int initialStoreCount,
            @Nullable Receiver supplier,
            @Nullable Receiver compensationWebhook,
            HttpSender httpSender) {
        this(initialStoreCount, supplier, compensationWebhook, httpSender, BackupSettings.NONE);
    }

    public HubSettings withBackup(BackupSettings newBackup) {
        return new HubSettings(initialStoreCount, supplier, compensationWebhook, httpSender, newBackup, giftCardKeys);
    }

    OutboxSettings getOutboxSettings() {
        return new OutboxSettings(supplier, compensationWebhook, httpSender);
    }
}
