package com.wakefield.wex.simulator;

import com.wakefield.wex.simulator.cluster.RunLog;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

/** The SLF4J provider that sends the log messages of simulated nodes to the {@link RunLog} of their thread. */
public final class RunLogProvider extends NOP_FallbackServiceProvider {
    private static volatile Consumer<Throwable> failureListener = failure -> {};

    /** Passes the exceptions that any thread logs as a warning or an error to {@code listener}. */
    public static void setFailureListener(Consumer<Throwable> listener) {
        failureListener = listener;
    }

    @Override
    public ILoggerFactory getLoggerFactory() {
        return name -> new RunLogger();
    }

    private static final class RunLogger extends LegacyAbstractLogger {
        private static final long serialVersionUID = 1;

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, Throwable throwable) {
            RunLog.record(RunLog.getCurrentHostName(), "log: " + pattern, arguments);
            if (throwable != null && level.toInt() >= Level.WARN.toInt()) {
                failureListener.accept(throwable);
            }
        }

        @Override
        protected @Nullable String getFullyQualifiedCallerName() {
            return null;
        }

        @Override
        public boolean isTraceEnabled() {
            return false;
        }

        @Override
        public boolean isDebugEnabled() {
            return true;
        }

        @Override
        public boolean isInfoEnabled() {
            return true;
        }

        @Override
        public boolean isWarnEnabled() {
            return true;
        }

        @Override
        public boolean isErrorEnabled() {
            return true;
        }
    }
}
