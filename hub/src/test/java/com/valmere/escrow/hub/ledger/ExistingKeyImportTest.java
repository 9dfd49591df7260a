package com.valmere.escrow.hub.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.CommandResult.Status;
import com.valmere.escrow.hub.wire.ImportItems;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.PutItem;
import com.valmere.escrow.hub.wire.Unit;
import com.valmere.escrow.protocol.Keys;
import org.junit.jupiter.api.Test;

/** An import changes no account or item that already has quantities or another unit. */
class ExistingKeyImportTest {
    private static final long KEY = 0;

    private final ModelChain chain = new ModelChain(2);
    private final ModelStore store = chain.getStore(1);

    @Test
    void anImportSkipsAnAccountThatATillSignedUp() {
        long account = Keys.ofAccount("1001");
        store.logIntent(account, 0);
        chain.runUntilConverged();
        store.credit(account, 120, false);
        chain.runUntilConverged();

        assertThat(chain.importAccount(account, 120, 1).getSkippedCount()).isEqualTo(1);
        assertThat(chain.getBalance(account).getBalance()).isEqualTo(120);
    }

    @Test
    void anItemWithQuantitiesKeepsItsStockAndItsUnit() {
        putItem(PutItem.newBuilder());
        store.credit(KEY, 40, true);
        chain.runUntilConverged();

        assertThat(importRow(Unit.UNIT_EACH, 40).getSkippedCount()).isEqualTo(1);
        assertThat(importRow(Unit.UNIT_GRAM, 0).getDifferingCount()).isEqualTo(1);
        assertThat(putItem(PutItem.newBuilder().setUnit(Unit.UNIT_GRAM)).getStatus())
                .isEqualTo(Status.STATUS_CONFLICT);
        assertThat(chain.getItem(KEY).getBalance()).isEqualTo(40);
        assertThat(chain.getItem(KEY).getUnit()).isEqualTo(Unit.UNIT_EACH);
    }

    @Test
    void aRowWithAnotherUnitIsSkippedAndNotRefused() {
        putItem(PutItem.newBuilder().setUnit(Unit.UNIT_GRAM));

        CommandResult result = importRow(Unit.UNIT_EACH, 5);

        assertThat(result.getStatus()).isEqualTo(Status.STATUS_OK);
        assertThat(result.getDifferingCount()).isEqualTo(1);
        assertThat(chain.getItem(KEY).getBalance()).isZero();
        assertThat(chain.getItem(KEY).getUnit()).isEqualTo(Unit.UNIT_GRAM);
    }

    private CommandResult putItem(PutItem.Builder item) {
        CommandResult result = chain.apply(LedgerCommand.newBuilder().setPutItem(item.setSku("item-" + KEY)));
        chain.runUntilConverged();
        return result;
    }

    private CommandResult importRow(Unit unit, long stock) {
        return chain.apply(LedgerCommand.newBuilder()
                .setImportItems(ImportItems.newBuilder()
                        .addRows(ImportItems.Row.newBuilder()
                                .setSku("item-" + KEY)
                                .setUnit(unit)
                                .setStock(stock))));
    }
}
