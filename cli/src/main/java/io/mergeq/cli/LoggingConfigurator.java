package io.mergeq.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.util.FileSize;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** Configures Logback, which finds this class as a service when the first logger is created. Logs go to standard error by default. */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
    private static final String PATTERN = "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %msg%n";
    private static final FileSize MAX_FILE_SIZE = FileSize.valueOf("10MB");
    private static final int ROTATED_FILE_COUNT = 4;

    @Override
    public ExecutionStatus configure(LoggerContext loggers) {
        loggers.getLogger(Logger.ROOT_LOGGER_NAME)
                .setLevel(Level.toLevel(System.getenv("MERGEQ_LIBRARY_LOG_LEVEL"), Level.WARN));
        // These warn on every failed heartbeat and cancelled call; the replication module logs each cause once.
        Level transportLevel = Level.toLevel(System.getenv("MERGEQ_LIBRARY_LOG_LEVEL"), Level.ERROR);
        loggers.getLogger("com.alipay.sofa.jraft").setLevel(transportLevel);
        loggers.getLogger("io.grpc.netty").setLevel(transportLevel);
        loggers.getLogger("io.mergeq").setLevel(Level.toLevel(System.getenv("MERGEQ_LOG_LEVEL"), Level.INFO));
        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setTarget("System.err");
        replaceAppender(loggers, appender);
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    /** Sends all further log entries to {@code file}, which is rotated by size. */
    public static void redirectToFile(Path file) throws IOException {
        // Logback does not throw for a file that it cannot open.
        Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)
                .close();
        LoggerContext loggers = (LoggerContext) LoggerFactory.getILoggerFactory();
        RollingFileAppender<ILoggingEvent> appender = new RollingFileAppender<>();
        appender.setFile(file.toString());

        NumberedRollingPolicy rotation = new NumberedRollingPolicy(file, ROTATED_FILE_COUNT);
        rotation.setContext(loggers);
        rotation.setParent(appender);
        rotation.start();
        appender.setRollingPolicy(rotation);

        SizeBasedTriggeringPolicy<ILoggingEvent> trigger = new SizeBasedTriggeringPolicy<>();
        trigger.setContext(loggers);
        trigger.setMaxFileSize(MAX_FILE_SIZE);
        trigger.start();
        appender.setTriggeringPolicy(trigger);
        replaceAppender(loggers, appender);
    }

    private static void replaceAppender(LoggerContext loggers, OutputStreamAppender<ILoggingEvent> appender) {
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(loggers);
        encoder.setPattern(PATTERN);
        encoder.setCharset(StandardCharsets.UTF_8);
        encoder.start();
        appender.setContext(loggers);
        appender.setName("main");
        appender.setEncoder(encoder);
        appender.start();
        Logger root = loggers.getLogger(Logger.ROOT_LOGGER_NAME);
        root.detachAndStopAllAppenders();
        root.addAppender(appender);
    }
}
