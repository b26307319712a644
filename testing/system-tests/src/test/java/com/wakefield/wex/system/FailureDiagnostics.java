package com.wakefield.wex.system;

import java.util.concurrent.Callable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.LifecycleMethodExecutionExceptionHandler;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/** Appends the text from {@code collector} to the message of a failed test, as a CI server may keep nothing else. */
record FailureDiagnostics(Callable<String> collector)
        implements TestExecutionExceptionHandler, LifecycleMethodExecutionExceptionHandler {
    @Override
    public void handleBeforeEachMethodExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        throw addDiagnostics(failure);
    }

    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        throw addDiagnostics(failure);
    }

    /** Returns an AssertionError, because Maven's summary truncates the message of any other type. */
    private Throwable addDiagnostics(Throwable failure) {
        if (failure instanceof TestAbortedException) {
            return failure;
        }
        try {
            AssertionError error = new AssertionError(failure + "\n" + collector.call(), failure.getCause());
            error.setStackTrace(failure.getStackTrace());
            return error;
        } catch (Exception e) {
            failure.addSuppressed(e);
            return failure;
        }
    }
}
