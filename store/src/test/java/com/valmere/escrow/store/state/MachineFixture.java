package com.valmere.escrow.store.state;

import com.google.protobuf.ByteString;
import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.ModeCodec;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.wire.Directive;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.store.log.LogFiles;
import com.valmere.escrow.store.log.LogSettings;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.Attempt;
import com.valmere.escrow.store.wire.DirectiveBatch;
import com.valmere.escrow.store.wire.ModeChange;
import com.valmere.escrow.store.wire.StoreCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The state machine of a store with one shard, driven command by command. */
final class MachineFixture {
    final SimulatedDisk disk = new SimulatedDisk(1);
    final StoreStateMachine machine = new StoreStateMachine(
            1, 1, new LogFiles(disk, new LogSettings(8, LogSettings.DEFAULT.retentionMs()), _ -> {}));
    final List<ByteString> commands = new ArrayList<>();

    int formatVersion = FormatVersion.CURRENT;
    long wallTimeMs = 1_800_000_000_000L;
    private long lastSequence;

    MachineFixture() {
        try {
            machine.reset();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    StoreState getState() {
        return machine.getState();
    }

    Result applyCommand(StoreCommand.Builder command) {
        commands.add(command.setFormatVersion(formatVersion)
                .setWallTimeMs(wallTimeMs)
                .setRetentionTimeMs(commands.size())
                .build()
                .toByteString());
        return machine.apply(commands.size(), commands.getLast());
    }

    void changeMode(Mode target) {
        applyCommand(StoreCommand.newBuilder()
                .setModeChange(ModeChange.newBuilder()
                        .setShard(1)
                        .setEpoch(getState().getSession(1).getEpoch())
                        .setTarget(ModeCodec.encodeMode(target))));
    }

    void applyDirective(Directive.Builder directive) {
        Session session = getState().getSession(1);
        applyDirective(session.getEpoch(), directive.setNumber(session.getAppliedDirective() + 1));
    }

    void applyDirective(long epoch, Directive.Builder directive) {
        applyCommand(StoreCommand.newBuilder()
                .setDirectives(
                        DirectiveBatch.newBuilder().setShard(1).setEpoch(epoch).addDirectives(directive)));
    }

    Attempt.Builder createAttempt(Operation operation) {
        TillRequest request = new TillRequest(new Identity("7", ++lastSequence), operation, null, null);
        return Attempt.newBuilder()
                .setRequest(RequestCodec.encodeRequest(request))
                .setFingerprint(lastSequence);
    }

    Result applyAttempt(Attempt.Builder attempt) {
        return applyCommand(StoreCommand.newBuilder().setAttempt(attempt));
    }

    Result applyOperation(Operation operation) {
        return applyAttempt(createAttempt(operation));
    }
}
