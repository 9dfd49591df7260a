package com.valmere.escrow.systemtests.harness;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Reads a topic from its start. Not thread-safe. */
public final class TopicReader implements AutoCloseable {
    private static final int PARTITION_COUNT = 4;
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);

    private final KafkaConsumer<String, String> consumer;

    /** @param isolationLevel {@code read_committed} or {@code read_uncommitted} */
    public TopicReader(KafkaProcesses kafka, String topic, String isolationLevel) {
        consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        kafka.getBootstrapServer(),
                        "isolation.level",
                        isolationLevel,
                        "auto.offset.reset",
                        "earliest",
                        "max.poll.records",
                        10_000),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList());
    }

    public static void createTopic(KafkaProcesses kafka, String topic) {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka.getBootstrapServer()))) {
            admin.createTopics(List.of(new NewTopic(topic, PARTITION_COUNT, (short) 1)))
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        }
    }

    public List<ConsumerRecord<String, String>> pollRecords() {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        consumer.poll(POLL_TIMEOUT).forEach(records::add);
        return records;
    }

    @Override
    public void close() {
        consumer.close();
    }
}
