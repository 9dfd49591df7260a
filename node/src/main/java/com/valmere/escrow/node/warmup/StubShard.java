package com.valmere.escrow.node.warmup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.CatalogPage;
import com.valmere.escrow.protocol.wire.HubMessage;
import com.valmere.escrow.protocol.wire.KeyQuantities;
import com.valmere.escrow.protocol.wire.Reply;
import com.valmere.escrow.protocol.wire.Report;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.StoreMessage;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Network;
import com.valmere.escrow.runtime.NodeId;

/** The only shard of a {@link WarmUpStore}. It has no state: it acknowledges each report, and always has stock. */
record StubShard(Network network) implements Network.MessageHandler {
    static final int ITEM_COUNT = 2_000;
    static final long ACCOUNT_KEY = Keys.ofAccount("6000000000000");

    private static final long FIRST_SKU = 4_000_000_000_000L;
    private static final long GRANTED_POINTS = 100_000;

    /** One for each width in which a store packs its slices. */
    private static final long[] INITIAL_SLICES = {120, 30_000, 1_000_000};

    static String formatSku(long itemKey) {
        return Long.toString(FIRST_SKU + itemKey);
    }

    @Override
    public void handleMessage(NodeId sender, ByteString payload) throws InvalidProtocolBufferException {
        HubMessage.Builder message = HubMessage.newBuilder();
        StoreMessage.parseFrom(payload).getReportsList().forEach(report -> message.addReplies(createReply(report)));
        network.send(sender, Channel.SESSION, message.build().toByteString());
    }

    private static Reply.Builder createReply(Report report) {
        Reply.Builder reply = Reply.newBuilder()
                .setStore(report.getStore())
                .setShard(report.getShard())
                .setEpoch(report.getEpoch())
                .setMode(SessionMode.SESSION_MODE_CONNECTED)
                .setCursor(report.getEndPosition())
                .setCursorHash(report.getEndHash())
                .setMergedPosition(report.getEndPosition())
                .setRenewalTimeMs(report.getSendTimeMs())
                .setFormatVersion(FormatVersion.CURRENT);
        long number = report.getAppliedDirective();
        if (number == 0) {
            reply.addDirectivesBuilder().setNumber(++number).setCatalogPage(createCatalog());
        }
        if (reply.getDirectivesCount() > 0 || report.getEndPosition() > report.getStartPosition() + 1) {
            reply.addDirectivesBuilder()
                    .setNumber(number + 1)
                    .setGrant(KeyQuantities.newBuilder().addKeys(ACCOUNT_KEY).addQuantities(GRANTED_POINTS));
        }
        return reply;
    }

    private static CatalogPage.Builder createCatalog() {
        CatalogPage.Builder page = CatalogPage.newBuilder();
        for (int key = 0; key < ITEM_COUNT; key++) {
            page.addSkus(formatSku(key)).addSlices(INITIAL_SLICES[key * INITIAL_SLICES.length / ITEM_COUNT]);
        }
        return page;
    }
}
