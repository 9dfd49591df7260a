package com.valmere.escrow.bench.commands;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.bench.chain.ProcessChain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.MembersScenario;
import com.valmere.escrow.protocol.GiftCardHasher;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "members",
        description = "Measures an import of gift cards, a night's expiries, and the replacement of lost cards.",
        footer = {"  escrow bench members", "  escrow bench members --dir chain --cards 5000000"})
final class MembersCommand extends ScenarioCommand {
    private static final int STORE_COUNT = 3;

    @Option(
            names = "--cards",
            paramLabel = "N",
            defaultValue = "200000",
            converter = OptionTypes.PositiveCount.class,
            description = "The gift cards to import. Default: ${DEFAULT-VALUE}.")
    private int cardCount;

    @Option(
            names = "--expiries",
            paramLabel = "N",
            defaultValue = "60000",
            converter = OptionTypes.PositiveCount.class,
            description = "The accounts whose points expire, all at store 1. Default: ${DEFAULT-VALUE}.")
    private int expiryCount;

    @Option(
            names = "--replacements",
            paramLabel = "N",
            defaultValue = "300",
            converter = OptionTypes.PositiveCount.class,
            description = "The members who lose both a gift card and a loyalty card. Default: ${DEFAULT-VALUE}.")
    private int replacementCount;

    @Mixin
    private ChainSelection selection;

    @Override
    Figures runScenario() throws IOException {
        if (replacementCount > Math.min(cardCount, expiryCount) / 2) {
            throw new CommandException("--replacements must be at most half of --cards and of --expiries");
        }
        try (ProcessChain chain = selection.openChain(STORE_COUNT)) {
            chain.addStaffTokens();
            GiftCardHasher hasher =
                    new GiftCardHasher(chain.getDirectory().readSecrets().giftCardSecret());
            return new MembersScenario(chain, hasher, this::printProgress)
                    .run(cardCount, expiryCount, replacementCount);
        }
    }
}
