package com.wakefield.wex.server.log;

import java.util.Locale;
import org.slf4j.ILoggerFactory;
import org.slf4j.event.Level;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

/** The SLF4J provider of the {@code wex} command. */
public final class LogProvider extends NOP_FallbackServiceProvider {
    private static final String LEVEL_PROPERTY = "org.slf4j.simpleLogger.defaultLogLevel";

    private final int minLevel = parseLevel(System.getProperty(LEVEL_PROPERTY, "info"));

    @Override
    public ILoggerFactory getLoggerFactory() {
        return name -> new RateLimitedLogger(name, minLevel, System::nanoTime, ProcessLog::writeEvent);
    }

    private static int parseLevel(String name) {
        return switch (name.toLowerCase(Locale.ROOT)) {
            case "trace" -> Level.TRACE.toInt();
            case "debug" -> Level.DEBUG.toInt();
            case "warn" -> Level.WARN.toInt();
            case "error" -> Level.ERROR.toInt();
            case "off" -> Integer.MAX_VALUE;
            default -> Level.INFO.toInt();
        };
    }
}
