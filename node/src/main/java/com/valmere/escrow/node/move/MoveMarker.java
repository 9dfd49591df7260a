package com.valmere.escrow.node.move;

import com.valmere.escrow.transport.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty file in the data directory of a hub node that takes part in a move. Its name has the values, so no content can be damaged.
 *
 * @param generation that of the certificate of the move's new process
 */
record MoveMarker(int generation, State state) {
    static final Pattern FILE_NAME = Pattern.compile("move-(\\d{1,9})-(COPYING|COPIED|RETIRED|CANCELLED)");
    static final MoveMarker NONE = new MoveMarker(0, State.CANCELLED);

    enum State {
        /** At the target: the files may be from different moments, so no node may run on them. */
        COPYING,
        /** At the target: the files equal those of the retired source. */
        COPIED,
        /** At the source: it has left its shard. */
        RETIRED,
        /** At the source: it refuses the requests of this move and of earlier ones. */
        CANCELLED
    }

    static MoveMarker read(Path dataDirectory) throws IOException {
        for (String name : LocalDisk.open(dataDirectory).listFiles()) {
            Matcher matcher = FILE_NAME.matcher(name);
            if (matcher.matches()) {
                return new MoveMarker(Integer.parseInt(matcher.group(1)), State.valueOf(matcher.group(2)));
            }
        }
        return NONE;
    }

    /** Replaces the directory's marker atomically. {@link #NONE} deletes it. */
    void write(Path dataDirectory) throws IOException {
        LocalDisk disk = LocalDisk.open(dataDirectory);
        MoveMarker previous = read(dataDirectory);
        if (equals(NONE)) {
            disk.delete(previous.formatName());
        } else if (previous.equals(NONE)) {
            disk.openFile(formatName()).close();
        } else {
            disk.move(previous.formatName(), disk, formatName());
        }
        disk.syncDirectory();
    }

    private String formatName() {
        return "move-" + generation + "-" + state;
    }
}
