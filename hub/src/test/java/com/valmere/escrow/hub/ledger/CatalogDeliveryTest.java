package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.wire.ImportItems;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.block.CatalogSegments;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.protocol.wire.Reply;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatalogDeliveryTest {
    private final ModelChain chain = new ModelChain(3);
    private int itemCount;

    @Test
    void allStoresShareOneEncodingOfAPage() {
        importItems(10, 100);

        assertThat(listContents(1))
                .hasSize(2)
                .zipSatisfy(
                        listContents(2), (first, second) -> assertThat(first).isSameAs(second));
    }

    @Test
    void storesThatCatchUpFromDifferentSizesShareTheLaterPages() {
        chain.cutStore(chain.getStore(1));
        importItems(10, 100);
        chain.runUntilConverged();
        chain.cutStore(chain.getStore(2));
        importItems(3_000, 100);

        for (int number = 1; number <= 2; number++) {
            chain.getStore(number).beginRecovery();
            chain.mergeReport(chain.getStore(number).createReport(100));
        }

        assertThat(listContents(1).get(1)).isSameAs(listContents(2).get(1));
    }

    @Test
    void aStoreThatCatchesUpGetsNoShareOfWhatWasSold() {
        ModelStore late = chain.getStore(1);
        chain.cutStore(late);
        importItems(2, 90);
        chain.runUntilConverged();
        chain.getStore(2).spendOrBorrow(0, 90);
        chain.runUntilConverged();

        chain.healStore(late);
        chain.runUntilConverged();

        assertThat(late.spend(0, 1)).isFalse();
        assertThat(late.spend(1, 30)).isTrue();
    }

    @Test
    void aChangedFoundLimitReplacesTheCachedSegment() {
        importItems(2, 100);
        assertThat(listFoundLimits()).containsExactly(12L, 12L);

        chain.setOversellLimit(1, 0);

        assertThat(listFoundLimits()).containsExactly(12L, 0L, 0L);
    }

    @Test
    void everyReplyCarriesABlockUntilItIsAcknowledgedOrLifted() throws IOException {
        importItems(2, 100);
        setBlocked(0, true);
        setBlocked(1, true);
        setBlocked(0, false);

        for (Ledger ledger : List.of(chain.ledger, chain.restoreCopy())) {
            assertThat(ledger.createReply(1, 0, 0).getPendingBlock().getBlock().getKeysList())
                    .containsExactly(1L);
            Reply reply = ledger.createReply(1, 0, Integer.MAX_VALUE).build();
            assertThat(reply.getPendingBlock().getBlockStamp())
                    .isPositive()
                    .isEqualTo(reply.getDirectivesList().stream()
                            .filter(Directive::hasBlock)
                            .toList()
                            .getLast()
                            .getBlockStamp());
        }
        chain.runUntilConverged();
        assertThat(chain.ledger.createReply(1, 0, 0).hasPendingBlock()).isFalse();
    }

    @Test
    void balanceBlocksPrecedeTheCatalogInAReplyOfTheirOwn() throws IOException {
        ModelStore holder = chain.getStore(1);
        List<Long> keys =
                LongStream.rangeClosed(1, 300).map(Keys::ofGiftCard).boxed().toList();
        for (long key : keys) {
            holder.logIntent(key, 100);
            chain.runUntilConverged();
        }
        chain.cutStore(holder);
        importItems(3_000, 100);
        keys.forEach(chain.getStore(2)::logBlock);
        chain.runUntilConverged();

        for (Ledger ledger : List.of(chain.ledger, chain.restoreCopy())) {
            assertThat(ledger.createReply(1, 0, 0).getPendingBalanceBlocksList())
                    .isEqualTo(keys.subList(300 - 256, 300));
        }
        holder.beginRecovery();
        chain.mergeReport(holder.createReport(100));
        assertThat(chain.ledger.createReply(1, 0, Integer.MAX_VALUE).getDirectivesList())
                .noneMatch(directive -> directive.hasSegment() || directive.hasCatalogPage())
                .flatMap(directive -> directive.getBlockBalances().getKeysList())
                .isEqualTo(keys);

        chain.healStore(holder);
        chain.runUntilConverged();
        assertThat(chain.ledger.createReply(1, 0, 0).getPendingBalanceBlocksList())
                .isEmpty();
    }

    private void importItems(int count, long stock) {
        ImportItems.Builder command = ImportItems.newBuilder();
        for (int i = 0; i < count; i++) {
            command.addRowsBuilder().setSku("item-" + itemCount++).setStock(stock);
        }
        chain.apply(LedgerCommand.newBuilder().setImportItems(command));
    }

    private void setBlocked(long key, boolean isBlocked) {
        chain.apply(LedgerCommand.newBuilder()
                .setPutItem(PutItem.newBuilder().setSku("item-" + key).setBlocked(isBlocked)));
    }

    private List<ByteString> listContents(int store) {
        return chain.createReply(chain.getStore(store)).getDirectivesList().stream()
                .filter(Directive::hasSegment)
                .map(directive -> directive.getSegment().getContent())
                .toList();
    }

    private List<Long> listFoundLimits() {
        return chain.createReply(chain.getStore(1)).getDirectivesList().stream()
                .flatMap(directive ->
                        CatalogSegments.expandDirective(directive, 1).getFoundLimits().getLimitsList().stream())
                .toList();
    }
}
