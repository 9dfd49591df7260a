package com.valmere.escrow.hub.availability;

import com.valmere.escrow.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Passes elements on in batches, at most one in each interval. After an idle interval it adds no delay. Confined to its loop. */
final class Batcher<T> {
    private final EventLoop loop;
    private final long intervalMs;
    private final Consumer<List<T>> consumer;
    private List<T> elements = new ArrayList<>();
    private long nextFlushTimeMs;

    Batcher(EventLoop loop, long intervalMs, Consumer<List<T>> consumer) {
        this.loop = loop;
        this.intervalMs = intervalMs;
        this.consumer = consumer;
        this.nextFlushTimeMs = loop.getMonotonicTimeMs();
    }

    void add(T element) {
        elements.add(element);
        if (elements.size() > 1) {
            return;
        }
        long delayMs = nextFlushTimeMs - loop.getMonotonicTimeMs();
        if (delayMs > 0) {
            loop.schedule(delayMs, this::flush);
        } else {
            loop.execute(this::flush);
        }
    }

    private void flush() {
        List<T> batch = elements;
        elements = new ArrayList<>();
        nextFlushTimeMs = loop.getMonotonicTimeMs() + intervalMs;
        consumer.accept(batch);
    }
}
