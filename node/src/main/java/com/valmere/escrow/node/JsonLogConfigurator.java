package com.valmere.escrow.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.LayoutBase;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import com.valmere.escrow.node.warmup.LeaderWarmUp;
import com.valmere.escrow.runtime.http.Json;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import tools.jackson.core.JsonGenerator;

/**
 * Logs one JSON object a line to standard error. The environment variable {@code ESCROW_LOG_LEVEL} overrides the level,
 * which is INFO in a node and WARN in other commands. Logback finds this class as a service, and so parses no XML.
 */
public final class JsonLogConfigurator extends ContextAwareBase implements Configurator {
    /** The system property that holds the id of this process's node or hub. Set it before the first logger is created. */
    static final String NODE_PROPERTY = "escrow.node";

    @Override
    public ExecutionStatus configure(LoggerContext loggerContext) {
        LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
        encoder.setLayout(new JsonLayout());
        encoder.setCharset(StandardCharsets.UTF_8);
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(loggerContext);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.addFilter(new WarmUpFilter());
        appender.start();
        Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
        root.addAppender(appender);
        Level defaultLevel = System.getProperty(NODE_PROPERTY) == null ? Level.WARN : Level.INFO;
        root.setLevel(Level.toLevel(System.getenv("ESCROW_LOG_LEVEL"), defaultLevel));
        // MicroRaft logs every pre-vote. The replica logs the changes of leadership itself.
        loggerContext.getLogger("io.microraft").setLevel(Level.ERROR);
        // The HTTP client's debug messages quote a receiver's credential.
        loggerContext.getLogger("org.apache.hc").setLevel(Level.ERROR);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    private static final class WarmUpFilter extends Filter<ILoggingEvent> {
        @Override
        public FilterReply decide(ILoggingEvent event) {
            return event.getThreadName().startsWith(LeaderWarmUp.LOOP_THREAD_NAME)
                    ? FilterReply.DENY
                    : FilterReply.NEUTRAL;
        }
    }

    private static final class JsonLayout extends LayoutBase<ILoggingEvent> {
        @Override
        public String doLayout(ILoggingEvent event) {
            StringWriter line = new StringWriter();
            try (JsonGenerator json = Json.MAPPER.createGenerator(line)) {
                String logger = event.getLoggerName();
                json.writeStartObject()
                        .writeStringProperty("time", event.getInstant().toString())
                        .writeStringProperty("level", event.getLevel().toString())
                        .writeStringProperty(
                                "node", Objects.toString(CurrentNode.findId(), System.getProperty(NODE_PROPERTY)))
                        .writeStringProperty("logger", logger.substring(logger.lastIndexOf('.') + 1))
                        .writeStringProperty("message", event.getFormattedMessage());
                if (event.getThrowableProxy() != null) {
                    json.writeStringProperty("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
                }
                json.writeEndObject();
            }
            return line + "\n";
        }
    }
}
