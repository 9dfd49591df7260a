package com.valmere.escrow.simulation;

import static com.valmere.escrow.simulation.model.Promise.P1;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.salvage.Decisions;
import com.valmere.escrow.admin.salvage.Diagnosis;
import com.valmere.escrow.admin.salvage.NodeAccess;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.replication.gate.DiskTrust;
import com.valmere.escrow.replication.gate.PreservedDirectories;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.model.SurvivalModel;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.store.salvage.DirectoryReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/** An operator who follows the runbooks after a disaster, with the production {@link Salvage} procedure. */
final class Repairs {
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SHORT_STEP_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_WRITES_BEFORE_INTERRUPTION = 30;

    private final SimulatedChain chain;
    private final DiskInventory disks;
    private final SurvivalModel model;
    private final RandomGenerator random;
    private final Salvage salvage;

    Repairs(SimulatedChain chain, DiskInventory disks, SurvivalModel model) {
        this.model = model;
        this.chain = chain;
        this.disks = disks;
        this.random = chain.simulator.createRandom();
        this.salvage = new Salvage(new SimulatedAccess(chain.simulator), STEP_TIMEOUT, chain::trace);
    }

    /** Returns what {@code escrow audit} finds at the stores. */
    List<String> listFindings() {
        return salvage.diagnoseStores(chain.listOpenStores()).stream()
                .flatMap(Diagnosis::describeFindings)
                .toList();
    }

    /** Begins a repair, which faults may defeat, and which is killed just after it has sent one of its writes. */
    void attemptRepair(Damage damage) throws IOException {
        NodeAccess access = new SimulatedAccess(chain.simulator) {
            private int remainingWriteCount = random.nextInt(MAX_WRITES_BEFORE_INTERRUPTION);

            @Override
            public Response sendRequest(NodeId node, String method, String target, Object body, Duration timeout)
                    throws IOException {
                Response response = super.sendRequest(node, method, target, body, timeout);
                if (method.equals("POST") && remainingWriteCount-- == 0) {
                    throw new CommandException("killed after POST " + target);
                }
                return response;
            }
        };
        try {
            restartStores(new Salvage(access, SHORT_STEP_TIMEOUT, chain::trace), damage);
        } catch (CommandException e) {
            chain.trace("the repair fails: " + e.getMessage());
        }
    }

    /** Runs {@code store rebuild} where it is needed, and then {@code store salvage}. */
    void completeRepair(Damage damage) throws IOException {
        for (Diagnosis diagnosis : salvage.diagnoseStores(chain.listOpenStores())) {
            int store = diagnosis.store();
            if (!diagnosis.hasQuorum()) {
                // A second disaster may hit the one node from which the others were refilling.
                P1.check(
                        damage.lostStores.contains(store) || Collections.frequency(damage.affectedStores, store) > 1,
                        "store %d does not regain its quorum",
                        store);
                endHistory(store);
                ApiClient.getStoreNodes(store).forEach(disks::wipeDisk);
                chain.cluster.startNewNodes(ApiClient.getStoreNodes(store));
                chain.simulator.runUntil(
                        () -> ApiClient.getStoreNodes(store).stream().allMatch(chain.cluster::isReady));
                damage.storesWithDetachedDisk.remove(store);
            }
        }
        restartStores(salvage, damage);
        for (int store = 1; store <= chain.plan.storeCount(); store++) {
            decideUnconfirmedOperations(store);
        }
    }

    /** Confirms the requests for which a till has a receipt and which the balances lack, and rejects the others. */
    private void decideUnconfirmedOperations(int store) {
        Set<Identity> confirmed = new LinkedHashSet<>();
        Set<Identity> rejected = new LinkedHashSet<>();
        for (JsonNode entry : new ChainInspector(chain).listRecords("/v1/discrepancies", "discrepancies")) {
            if (entry.required("kind").asString().equals("unconfirmed_operation")
                    && entry.required("store").asInt() == store) {
                Identity identity = new Identity(
                        entry.required("till").asString(),
                        entry.required("sequence").asLong());
                String id = store + "/" + identity.till() + "/" + identity.sequence();
                if (entry.required("reason").asString().equals("sealed_gap") && disks.wasArchived(id)) {
                    model.recordRejectionAsMerged(id);
                    rejected.add(identity);
                } else {
                    (model.hasReceipt(id) ? confirmed : rejected).add(identity);
                }
            }
        }
        confirmed.removeAll(rejected);
        Decisions decisions = new Decisions(store, List.copyOf(confirmed), List.copyOf(rejected), false);
        if (decisions.confirmed().isEmpty() && decisions.rejected().isEmpty()) {
            return;
        }
        chain.trace(decisions.toString());
        Salvage procedure = new Salvage(new SimulatedAccess(chain.simulator), STEP_TIMEOUT, chain::trace);
        procedure.setDecisions(decisions);
        if (chain.listOpenStores().contains(store)) {
            procedure.restartStores(List.of(store), List.of());
        } else {
            procedure.rebuildStores(List.of(store), List.of());
        }
    }

    /** Runs {@code store retire --lost} with all the disks that {@code store} has left. */
    void retireLostStore(int store) throws IOException {
        chain.closeStore(store);
        chain.operator.retireStore(store, true);
        chain.operator.awaitAnswers();
        endHistory(store);
    }

    private void endHistory(int store) throws IOException {
        chain.trace("end the history of store " + store);
        for (NodeId node : ApiClient.getStoreNodes(store)) {
            disks.detachDisk(node);
            disks.wipeDisk(node);
        }
        salvage.rebuildStores(List.of(store), readDetachedLogs(store));
    }

    private void restartStores(Salvage procedure, Damage damage) throws IOException {
        // A needless salvage must do no harm.
        boolean isNeedless = random.nextInt(8) == 0;
        List<Integer> stores = new ArrayList<>();
        List<StoppedLog> logs = new ArrayList<>();
        for (Diagnosis diagnosis : procedure.diagnoseStores(chain.listOpenStores())) {
            diagnosis.describeFindings().forEach(chain::trace);
            int store = diagnosis.store();
            List<StoppedLog> storeLogs = damage.areHubsRestored || damage.storesWithDetachedDisk.contains(store)
                    ? readDetachedLogs(store)
                    : List.of();
            if (diagnosis.hasQuorum() && (isNeedless || diagnosis.needsSalvage() || !storeLogs.isEmpty())) {
                stores.add(store);
                logs.addAll(storeLogs);
            }
        }
        chain.trace("salvage stores " + stores);
        procedure.restartStores(stores, logs);
    }

    private List<StoppedLog> readDetachedLogs(int store) throws IOException {
        List<Disk> directories = new ArrayList<>();
        for (SimulatedDisk detached : disks.getDetachedDisks(store)) {
            // A replay writes.
            Disk disk = detached.copy();
            PreservedDirectories preserved = PreservedDirectories.ofStoppedCopy(disk);
            for (String name : preserved.listNames()) {
                directories.add(preserved.openDirectory(name));
            }
            for (String name : preserved.readSalvageTimes().keySet()) {
                directories.add(preserved.openDirectory(name));
            }
            if (DiskTrust.findOwner(disk) != null) {
                directories.add(disk);
            }
        }
        List<StoppedLog> logs = new ArrayList<>();
        for (Disk directory : directories) {
            logs.add(new StoppedLog(
                    "detached directory " + logs.size(),
                    DirectoryReader.readDirectory(
                            directory,
                            new SimulatedDisk(0),
                            store,
                            chain.plan.shardCount(),
                            chain.plan.storeSettings().log()),
                    false));
        }
        return logs;
    }
}
