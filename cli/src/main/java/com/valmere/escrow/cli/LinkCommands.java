package com.valmere.escrow.cli;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.localcluster.LocalLinks;
import com.valmere.escrow.localcluster.proxy.Cut;
import com.valmere.escrow.localcluster.proxy.LinkEnd;
import com.valmere.escrow.localcluster.proxy.LinkShape;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The subcommands of {@code cluster} that change links. A change is in force when its command returns. */
final class LinkCommands {
    private static final int MAX_LISTED_END_COUNT = 8;

    private LinkCommands() {}

    abstract static class LinkCommand extends BaseCommand {
        @Mixin
        DirectoryOption directory;

        @ArgGroup(multiplicity = "1")
        LinkTarget target;

        /** Returns a past participle that reports the change. */
        abstract String changeLinks(LocalLinks links, Set<LinkEnd> ends) throws IOException;

        @Override
        final void execute() throws IOException {
            LocalLinks links = directory.openCluster().getLinks();
            Set<LinkEnd> ends = target.listEnds(directory);
            String change = changeLinks(links, ends);
            String names = ends.size() > MAX_LISTED_END_COUNT
                    ? ends.size() + " stores and hubs"
                    : ends.stream().map(LinkEnd::name).sorted().collect(Collectors.joining(", "));
            getOutput().println(change + " the links of " + names + ".");
        }
    }

    @Command(
            name = "cut",
            description = {
                "Silently drops traffic, as a dead link does. Tills still reach their store.",
                "A cut lasts through restarts of nodes, until 'cluster heal' or 'cluster up'."
            },
            footer = {
                "  escrow cluster cut --dir /tmp/chain --stores 1,4-9",
                "  escrow cluster cut --dir /tmp/chain --hub 1 --from-hub 2 --direction outbound"
            })
    static final class CutLinks extends LinkCommand {
        @Option(
                names = "--direction",
                paramLabel = "DIRECTION",
                description = "both (the default), outbound (what the target sends) or inbound.")
        private Cut.Direction direction = Cut.Direction.BOTH;

        @Option(
                names = "--from-hub",
                paramLabel = "H",
                converter = Converters.HubNumber.class,
                description = "Cut only the target's links to this hub.")
        private @Nullable Integer peerHub;

        @Override
        String changeLinks(LocalLinks links, Set<LinkEnd> ends) throws IOException {
            if (!links.isProxyRunning()) {
                throw new CommandException(
                        "the cluster is stopped. Start it with 'escrow cluster up --dir " + directory.path + "'.");
            }
            Set<LinkEnd> peers = peerHub == null ? Set.of() : Set.of(LinkEnd.ofHub(peerHub));
            List<Set<LinkEnd>> sides = target.isRegion()
                    ? List.of(ends)
                    : ends.stream().map(Set::of).toList();
            links.addCuts(
                    sides.stream().map(side -> new Cut(side, peers, direction)).toList());
            return "Cut";
        }
    }

    @Command(
            name = "heal",
            description = "Ends the cuts of the target.",
            footer = {
                "  escrow cluster heal --dir /tmp/chain --stores 1,4-9",
                "  escrow cluster heal --dir /tmp/chain --all"
            })
    static final class HealLinks extends LinkCommand {
        @Override
        String changeLinks(LocalLinks links, Set<LinkEnd> ends) throws IOException {
            if (target.isAll) {
                links.healAll();
            } else {
                links.healEnds(ends);
            }
            return "Healed";
        }
    }

    @Command(
            name = "shape",
            description = "Delays and rate-limits links. With neither option, it restores their defaults.",
            footer = "  escrow cluster shape --dir /tmp/chain --stores 2 --rtt-ms 600 --mbit 3")
    static final class ShapeLinks extends LinkCommand {
        @Option(
                names = "--rtt-ms",
                paramLabel = "MS",
                converter = Converters.NonNegativeNumber.class,
                description = "The round trip. Default: the cluster's --wan-rtt-ms.")
        private @Nullable Double rttMs;

        @Option(
                names = "--mbit",
                paramLabel = "RATE",
                converter = Converters.NonNegativeNumber.class,
                description = "The capacity of each target in each direction, in Mbit/s. Default: no limit.")
        private @Nullable Double rateMbitPerSecond;

        @Override
        String changeLinks(LocalLinks links, Set<LinkEnd> ends) throws IOException {
            if (rttMs == null && rateMbitPerSecond == null) {
                links.resetShapes(ends);
                return "Restored";
            }
            double defaultRttMs = directory.openCluster().getNetwork().wanRttMs();
            links.setShape(
                    ends,
                    new LinkShape(
                            Objects.requireNonNullElse(rttMs, defaultRttMs),
                            Objects.requireNonNullElse(rateMbitPerSecond, 0.0)));
            return "Shaped";
        }
    }
}
