package com.valmere.escrow.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.ConnectorTransactionBoundaries;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;

/**
 * Copies the feed to a topic. Each element of {@code escrow.sources} is a reader with its own source partition, whose offset is the
 * feed's cursor. So the number of tasks may change freely.
 */
public final class FeedSourceConnector extends SourceConnector {
    static final String VERSION =
            Objects.requireNonNullElse(FeedSourceConnector.class.getPackage().getImplementationVersion(), "unknown");

    private Map<String, String> properties = Map.of();

    @Override
    public String version() {
        return VERSION;
    }

    @Override
    public ConfigDef config() {
        return FeedSourceConfig.DEFINITION;
    }

    @Override
    public Class<? extends Task> taskClass() {
        return FeedSourceTask.class;
    }

    @Override
    public void start(Map<String, String> connectorProperties) {
        properties = new HashMap<>(connectorProperties);
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTasks) {
        int taskCount = Math.min(
                maxTasks,
                new FeedSourceConfig(properties)
                        .getList(FeedSourceConfig.SOURCES)
                        .size());
        return IntStream.range(0, taskCount)
                .mapToObj(taskIndex -> {
                    Map<String, String> taskProperties = new HashMap<>(properties);
                    taskProperties.put(FeedSourceTask.TASK_INDEX, String.valueOf(taskIndex));
                    taskProperties.put(FeedSourceTask.TASK_COUNT, String.valueOf(taskCount));
                    return taskProperties;
                })
                .toList();
    }

    @Override
    public void stop() {}

    @Override
    public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> connectorProperties) {
        return ExactlyOnceSupport.SUPPORTED;
    }

    @Override
    public ConnectorTransactionBoundaries canDefineTransactionBoundaries(Map<String, String> connectorProperties) {
        return ConnectorTransactionBoundaries.SUPPORTED;
    }

    @Override
    public boolean alterOffsets(Map<String, String> connectorProperties, Map<Map<String, ?>, Map<String, ?>> offsets) {
        offsets.forEach((partition, offset) -> {
            if (offset != null) {
                ReaderOffset.validatePartition(partition);
                ReaderOffset.parseOffset(offset);
            }
        });
        return true;
    }
}
