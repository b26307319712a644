package com.wakefield.wex.server.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/**
 * Limits each log statement by itself, identified by its constant format string. A client that triggers one statement
 * at will can therefore neither fill the disk nor displace other messages.
 */
final class RateLimitedLogger extends LegacyAbstractLogger {
    static final int BURST_COUNT = 200;
    static final long INTERVAL_NS = SECONDS.toNanos(1);

    private static final long serialVersionUID = 1;

    private final int minLevel;
    private final transient LongSupplier monotonicClock;
    private final transient Consumer<LogEvent> output;
    private final transient Map<String, Statement> statementsByFormat = new HashMap<>();

    /** The state of the generic cell rate algorithm. */
    private static final class Statement {
        private long nextDueNs = Long.MIN_VALUE;
        private long suppressedCount;
    }

    RateLimitedLogger(String className, int minLevel, LongSupplier monotonicClock, Consumer<LogEvent> output) {
        this.name = className.substring(className.lastIndexOf('.') + 1);
        this.minLevel = minLevel;
        this.monotonicClock = monotonicClock;
        this.output = output;
    }

    @Override
    public boolean isTraceEnabled() {
        return isEnabled(Level.TRACE);
    }

    @Override
    public boolean isDebugEnabled() {
        return isEnabled(Level.DEBUG);
    }

    @Override
    public boolean isInfoEnabled() {
        return isEnabled(Level.INFO);
    }

    @Override
    public boolean isWarnEnabled() {
        return isEnabled(Level.WARN);
    }

    @Override
    public boolean isErrorEnabled() {
        return isEnabled(Level.ERROR);
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
        return null;
    }

    @Override
    protected void handleNormalizedLoggingCall(
            Level level, Marker marker, String format, Object[] arguments, Throwable throwable) {
        if (level != Level.ERROR && ProcessLog.isThreadMuted()) {
            return;
        }
        long suppressedCount = level.toInt() < Level.INFO.toInt() ? 0 : admitMessage(format);
        if (suppressedCount >= 0) {
            String suffix = suppressedCount == 0 ? "" : " (" + suppressedCount + " similar messages suppressed)";
            String message = MessageFormatter.basicArrayFormat(format, arguments) + suffix;
            output.accept(new LogEvent(Instant.now(), level, name, message, throwable));
        }
    }

    private boolean isEnabled(Level level) {
        return level.toInt() >= minLevel;
    }

    /** Returns -1 to suppress the message, or else how many were suppressed since the previous one. */
    private synchronized long admitMessage(String format) {
        Statement statement = statementsByFormat.computeIfAbsent(format, key -> new Statement());
        long nowNs = monotonicClock.getAsLong();
        long dueNs = Math.max(statement.nextDueNs, nowNs);
        if (dueNs - nowNs > (BURST_COUNT - 1) * INTERVAL_NS) {
            statement.suppressedCount++;
            return -1;
        }
        statement.nextDueNs = dueNs + INTERVAL_NS;
        long suppressedCount = statement.suppressedCount;
        statement.suppressedCount = 0;
        return suppressedCount;
    }
}
