package com.wakefield.wex.simulator;

import java.lang.reflect.Method;
import java.util.List;
import java.util.stream.Stream;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;
import org.junit.platform.engine.DiscoverySelector;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary.Failure;

/** Runs named tests for check-mutations, which needs a mutated class first on the class path. */
final class ScenarioRunner {
    private ScenarioRunner() {}

    /**
     * Runs {@code testNames}, each {@code [PACKAGE.]CLASS[#METHOD]}. The default package is this one. Prints one line
     * for each failure, and exits with status 1 if there is any.
     */
    public static void main(String[] testNames) {
        SummaryGeneratingListener listener = new SummaryGeneratingListener();
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(Stream.of(testNames)
                                        .map(ScenarioRunner::selectTest)
                                        .toList())
                                .build(),
                        listener);
        List<Failure> failures = listener.getSummary().getFailures();
        for (Failure failure : failures) {
            System.out.println("failed " + failure.getTestIdentifier().getLegacyReportingName() + ": "
                    + failure.getException().toString().replaceAll("\\s+", " "));
        }
        System.exit(failures.isEmpty() ? 0 : 1);
    }

    /** Finds the method by its name alone, so that it may be a parameterized test. */
    private static DiscoverySelector selectTest(String testName) {
        String[] parts = testName.split("#", 2);
        Class<?> testClass = DiscoverySelectors.selectClass(
                        "com.wakefield.wex." + (parts[0].contains(".") ? "" : "simulator.") + parts[0])
                .getJavaClass();
        if (parts.length == 1) {
            return DiscoverySelectors.selectClass(testClass);
        }
        List<Method> methods = ReflectionSupport.findMethods(
                testClass, method -> method.getName().equals(parts[1]), HierarchyTraversalMode.TOP_DOWN);
        if (methods.size() != 1) {
            throw new IllegalArgumentException("there is not exactly one test " + testName);
        }
        return DiscoverySelectors.selectMethod(testClass, methods.get(0));
    }
}
