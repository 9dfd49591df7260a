package com.valmere.escrow.store.link;

import com.google.protobuf.Empty;
import com.valmere.escrow.protocol.wire.BalanceRequest;
import com.valmere.escrow.protocol.wire.BalanceResponse;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.store.allowances.AllowanceTable;

/** The parts of the hub link that belong to the node, and outlive a term of leadership. */
public record LinkResources(
        HubClock hubClock,
        ReportSettings reportSettings,
        BacklogSummarizer summarizer,
        Gateways gateways,
        FollowerRelay relay,
        Leases leases,
        GiftCardReleaser giftCardReleaser,
        AllowanceTable allowances,
        Rpc<BalanceRequest, BalanceResponse> balanceRpc,
        Rpc<Empty, Empty> uplinkRpc) {}
