package com.valmere.escrow.store.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.StockHistory.Count;
import com.valmere.escrow.protocol.StockHistory.Event;
import com.valmere.escrow.protocol.StockHistory.Fill;
import com.valmere.escrow.protocol.StockHistory.Find;
import com.valmere.escrow.protocol.StockHistory.Movement;
import com.valmere.escrow.protocol.StockHistory.Run;
import com.valmere.escrow.protocol.StockHistory.Step;
import java.io.IOException;
import java.util.List;

/** The steps of a stock record in memory. Each line of a count or a delivery decodes and encodes all of them, so this avoids Protobuf's messages. */
final class PackedSteps {
    private static final int COUNT = 0;
    private static final int COUNT_OF_SAME_TILL = 1;
    private static final int MOVEMENT = 2;
    private static final int FILL = 3;
    private static final int FIND = 4;

    private PackedSteps() {}

    static void writeSteps(List<Step> steps, CodedOutputStream output) throws IOException {
        output.writeUInt32NoTag(steps.size());
        String lastTill = "";
        for (Step step : steps) {
            output.writeSInt64NoTag(step.run().change());
            output.writeSInt64NoTag(step.run().lowestChange());
            switch (step.event()) {
                case Count(
                        long position,
                        Identity identity,
                        long stampMs,
                        long quantity,
                        long ordered,
                        boolean hasVersion5Effects) -> {
                    if (identity.till().equals(lastTill)) {
                        output.writeUInt32NoTag(COUNT_OF_SAME_TILL);
                    } else {
                        lastTill = identity.till();
                        output.writeUInt32NoTag(COUNT);
                        output.writeStringNoTag(lastTill);
                    }
                    output.writeUInt64NoTag(position);
                    output.writeUInt64NoTag(identity.sequence());
                    output.writeUInt64NoTag(stampMs);
                    output.writeSInt64NoTag(quantity);
                    output.writeUInt64NoTag(ordered);
                    output.writeBoolNoTag(hasVersion5Effects);
                }
                case Movement(long position, long change) -> {
                    output.writeUInt32NoTag(MOVEMENT);
                    output.writeUInt64NoTag(position);
                    output.writeSInt64NoTag(change);
                }
                case Fill(long quantity) -> {
                    output.writeUInt32NoTag(FILL);
                    output.writeSInt64NoTag(quantity);
                }
                case Find(long bookedQuantity, long finalQuantity) -> {
                    output.writeUInt32NoTag(FIND);
                    output.writeSInt64NoTag(bookedQuantity);
                    output.writeSInt64NoTag(finalQuantity);
                }
            }
        }
    }

    static List<Step> readSteps(CodedInputStream input) throws IOException {
        Step[] steps = new Step[input.readUInt32()];
        String till = "";
        for (int index = 0; index < steps.length; index++) {
            Run run = new Run(input.readSInt64(), input.readSInt64());
            int kind = input.readUInt32();
            till = kind == COUNT ? input.readString() : till;
            Event event = switch (kind) {
                case COUNT, COUNT_OF_SAME_TILL ->
                    new Count(
                            input.readUInt64(),
                            new Identity(till, input.readUInt64()),
                            input.readUInt64(),
                            input.readSInt64(),
                            input.readUInt64(),
                            input.readBool());
                case MOVEMENT -> new Movement(input.readUInt64(), input.readSInt64());
                case FILL -> new Fill(input.readSInt64());
                case FIND -> new Find(input.readSInt64(), input.readSInt64());
                default -> throw new IOException("step " + index + " has the unknown kind " + kind);
            };
            steps[index] = new Step(run, event);
        }
        return List.of(steps);
    }
}
