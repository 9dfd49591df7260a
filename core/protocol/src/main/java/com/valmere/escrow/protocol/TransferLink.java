package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.TransferBooking;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Pairs one store's write-off with another's delivery. It repeats the request's {@code reference}, because a void and the
 * booking of a pending line keep only the operation.
 */
public record TransferLink(int otherStore, String reference) {
    /** Empty unless {@code recorded}, or the operation that it voids, has a link. */
    public static Optional<TransferBooking> findBooking(RecordedOperation recorded) {
        Operation voided = recorded.stock().voidedMovement();
        Operation movement = voided == null ? recorded.request().operation() : voided;
        TransferLink link = switch (movement) {
            case Operation.WriteOff writeOff -> writeOff.link();
            case Operation.Delivery delivery -> delivery.link();
            default -> null;
        };
        if (link == null) {
            return Optional.empty();
        }
        TransferBooking.Builder booking = TransferBooking.newBuilder()
                .setPosition(recorded.position())
                .setOtherStore(link.otherStore)
                .setReference(link.reference);
        int sign = (movement instanceof Operation.WriteOff) == (voided == null) ? 1 : -1;
        recorded.getLines().forEach(line -> booking.addItemKeys(line.itemKey()).addOutflows(sign * line.quantity()));
        return Optional.of(booking.build());
    }

    /** Leaves {@code hash} unchanged without a link, so that an operation of an earlier format keeps its fingerprint. */
    public static Fingerprint addLink(Fingerprint hash, @Nullable TransferLink link) {
        return link == null ? hash : hash.addLong(link.otherStore).addText(link.reference);
    }
}
