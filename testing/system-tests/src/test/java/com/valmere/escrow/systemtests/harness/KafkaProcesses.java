package com.valmere.escrow.systemtests.harness;

import static com.valmere.escrow.systemtests.harness.Waits.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.deployment.TokenName;
import com.valmere.escrow.admin.process.PortReservation;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A Kafka controller, a broker and an exactly-once Connect worker on loopback, with the packaged plugin. Needs {@code -Dextended}. */
public final class KafkaProcesses implements AutoCloseable {
    private static final Path CONNECTOR_TARGET =
            Path.of("../../kafka-connector/target").toAbsolutePath().normalize();
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    private final PortReservation ports = PortReservation.reservePorts(3);
    private final HttpClient httpClient = HttpClient.newHttpClient();
    private final Path directory;
    private final String jvmOption;
    private final Thread shutdownHook = new Thread(this::killAll);
    private volatile Process controller;
    private volatile Process broker;
    private volatile Process worker;

    /** @param directory receives the data, and a log of each process */
    public KafkaProcesses(Path directory, boolean usesOptimizingCompiler) {
        this.directory = directory;
        this.jvmOption = "-XX:TieredStopAtLevel=" + (usesOptimizingCompiler ? 4 : 1);
    }

    /** Returns once the worker accepts connectors. */
    public void startAll() throws IOException, InterruptedException {
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        writeConfiguration();
        Path pluginArchive =
                CONNECTOR_TARGET.resolve("escrow-kafka-connector-" + System.getProperty("escrow.version") + ".tar.gz");
        Path pluginDirectory = Files.createDirectory(directory.resolve("plugins"));
        assertThat(new ProcessBuilder("tar", "-xzf", pluginArchive.toString(), "-C", pluginDirectory.toString())
                        .inheritIO()
                        .start()
                        .waitFor())
                .isZero();
        String clusterId = "--cluster-id=" + Uuid.randomUuid();
        for (String role : List.of("controller", "broker")) {
            Process tool =
                    startJava(role, "kafka.tools.StorageTool", "format", clusterId, "--config=" + role + ".properties");
            assertThat(tool.waitFor())
                    .as("the exit code of the storage tool; see %s", directory)
                    .isZero();
        }
        controller = startJava("controller", "kafka.Kafka", "controller.properties");
        startBroker();
        startWorker();
        waitUntilAsserted(() -> assertThat(
                        callWorker("GET", "/health", null).path("status").asString(""))
                .isEqualTo("healthy"));
    }

    public String getBootstrapServer() {
        return "127.0.0.1:" + ports.getBasePort();
    }

    public void startBroker() throws IOException {
        broker = startJava("broker", "kafka.Kafka", "broker.properties");
    }

    public void startWorker() throws IOException {
        worker = startJava("worker", "org.apache.kafka.connect.cli.ConnectDistributed", "worker.properties");
    }

    /**
     * Returns once the controller has fenced the broker. One that restarts earlier coordinates transactions under its former registration,
     * and at the fencing skips the markers of partitions without a leader, which blocks committed reads for ever.
     */
    public void killBroker() throws IOException {
        Path log = directory.resolve("controller.log");
        int logLength = Files.readString(log).length();
        killProcess(broker);
        waitUntilAsserted(
                () -> assertThat(Files.readString(log).substring(logLength)).contains("Fencing broker 1"));
    }

    public void killWorker() {
        killProcess(worker);
    }

    public Duration getWorkerCpuTime() {
        return worker.info().totalCpuDuration().orElseThrow();
    }

    /** Returns the settings that docs/feed.md recommends, for a connector that copies the feed of {@code chain} to {@code topic}. */
    public static Map<String, String> createConnectorConfig(TestChain chain, String topic) throws IOException {
        Map<String, String> config = new HashMap<>();
        config.put("connector.class", "com.valmere.escrow.kafka.FeedSourceConnector");
        config.put(
                "escrow.urls",
                String.join(
                        ",",
                        chain.getHubs().api().getUrls().stream()
                                .map(URI::toString)
                                .toList()));
        config.put(
                "escrow.token", chain.getCluster().getDirectory().readSecrets().getToken(TokenName.READ));
        config.put("topic", topic);
        config.put("exactly.once.support", "required");
        config.put("transaction.boundary", "connector");
        config.put("key.converter", "org.apache.kafka.connect.storage.StringConverter");
        config.put("value.converter", "org.apache.kafka.connect.storage.StringConverter");
        config.put("producer.override.batch.size", "524288");
        config.put("producer.override.compression.type", "lz4");
        config.put("producer.override.transaction.timeout.ms", "10000");
        return config;
    }

    /** Returns the body of the response, or a missing node if the worker does not answer. */
    public JsonNode callWorker(String method, String path, Object body) throws InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(getWorkerUrl() + path))
                .timeout(REQUEST_TIMEOUT)
                .header("Content-Type", "application/json")
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(
                                        JsonMapper.shared().writeValueAsString(body)))
                .build();
        try {
            String text = httpClient
                    .send(request, HttpResponse.BodyHandlers.ofString())
                    .body();
            return text.startsWith("{")
                    ? JsonMapper.shared().readTree(text)
                    : JsonMapper.shared().missingNode();
        } catch (IOException _) {
            return JsonMapper.shared().missingNode();
        }
    }

    private String getWorkerUrl() {
        return "http://127.0.0.1:" + (ports.getBasePort() + 2);
    }

    private void writeConfiguration() throws IOException {
        Files.writeString(directory.resolve("controller.properties"), """
                process.roles=controller
                node.id=2
                listeners=CONTROLLER://127.0.0.1:%1$d
                controller.quorum.voters=2@127.0.0.1:%1$d
                controller.listener.names=CONTROLLER
                log.dirs=metadata
                """.formatted(ports.getBasePort() + 1));
        Files.writeString(
                directory.resolve("broker.properties"), """
                process.roles=broker
                node.id=1
                listeners=PLAINTEXT://%1$s
                advertised.listeners=PLAINTEXT://%1$s
                controller.quorum.voters=2@127.0.0.1:%2$d
                controller.listener.names=CONTROLLER
                log.dirs=data
                num.partitions=4
                offsets.topic.replication.factor=1
                offsets.topic.num.partitions=1
                transaction.state.log.replication.factor=1
                transaction.state.log.min.isr=1
                transaction.state.log.num.partitions=1
                transaction.abort.timed.out.transaction.cleanup.interval.ms=1000
                group.initial.rebalance.delay.ms=0
                """.formatted(getBootstrapServer(), ports.getBasePort() + 1));
        Files.writeString(directory.resolve("worker.properties"), """
                bootstrap.servers=%s
                listeners=%s
                group.id=connect
                exactly.once.source.support=enabled
                plugin.path=plugins
                plugin.discovery=service_load
                key.converter=org.apache.kafka.connect.json.JsonConverter
                value.converter=org.apache.kafka.connect.json.JsonConverter
                config.storage.topic=connect-configs
                config.storage.replication.factor=1
                offset.storage.topic=connect-offsets
                offset.storage.replication.factor=1
                offset.storage.partitions=1
                status.storage.topic=connect-status
                status.storage.replication.factor=1
                status.storage.partitions=1
                scheduled.rebalance.max.delay.ms=0
                session.timeout.ms=6000
                heartbeat.interval.ms=1000
                """.formatted(getBootstrapServer(), getWorkerUrl()));
        Files.writeString(directory.resolve("logback.xml"), """
                <configuration>
                  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
                    <encoder><pattern>%d %p %c{0} %m%n</pattern></encoder>
                  </appender>
                  <root level="INFO"><appender-ref ref="console"/></root>
                </configuration>
                """);
    }

    private Process startJava(String logName, String... mainClassAndArguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                jvmOption,
                "-Xmx1g",
                "-XX:+UseParallelGC",
                "-Dlogback.configurationFile=logback.xml",
                "-cp",
                CONNECTOR_TARGET.resolve("kafka-" + System.getProperty("kafka.version")) + "/*"));
        command.addAll(List.of(mainClassAndArguments));
        return new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve(logName + ".log").toFile()))
                .start();
    }

    private static void killProcess(Process process) {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }

    private void killAll() {
        killProcess(worker);
        killProcess(broker);
        killProcess(controller);
    }

    @Override
    public void close() {
        killAll();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        httpClient.close();
        ports.close();
    }
}
