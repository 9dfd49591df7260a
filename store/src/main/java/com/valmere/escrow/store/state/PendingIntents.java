package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.PendingIntent;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The signups and gift-card issues that are logged and that their shard has not decided. */
public final class PendingIntents {
    private static final int MAX_INTENT_COUNT = 10_000;

    private final Long2ObjectLinkedOpenHashMap<PendingIntent> intentByPosition = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Identity, PendingIntent> intentByIdentity = new HashMap<>();

    PendingIntents(Collection<PendingIntent> intents) {
        intents.forEach(this::addIntent);
    }

    public @Nullable PendingIntent findIntent(Identity identity) {
        return intentByIdentity.isEmpty() ? null : intentByIdentity.get(identity);
    }

    boolean isFull() {
        return intentByPosition.size() >= MAX_INTENT_COUNT;
    }

    void addIntent(PendingIntent intent) {
        intentByPosition.put(intent.getPosition(), intent);
        intentByIdentity.put(RequestCodec.getIdentity(intent.getOutcome().getRequest()), intent);
    }

    @Nullable
    PendingIntent removeIntent(long position) {
        PendingIntent intent = intentByPosition.remove(position);
        if (intent != null) {
            intentByIdentity.remove(RequestCodec.getIdentity(intent.getOutcome().getRequest()));
        }
        return intent;
    }

    public Collection<PendingIntent> getIntents() {
        return intentByPosition.values();
    }
}
