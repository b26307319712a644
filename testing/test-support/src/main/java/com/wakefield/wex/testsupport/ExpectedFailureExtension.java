package com.wakefield.wex.testsupport;

import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        ExpectedFailure expected = method.getExecutable().getAnnotation(ExpectedFailure.class);
        try {
            invocation.proceed();
        } catch (AssertionError failure) {
            if (String.valueOf(failure.getMessage()).contains(expected.message())) {
                return;
            }
            throw failure;
        }
        throw new AssertionError(
                "the test of open bug " + expected.bug() + " passed, expected a failure with: " + expected.message());
    }
}
