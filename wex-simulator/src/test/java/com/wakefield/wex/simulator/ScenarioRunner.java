package com.wakefield.wex.simulator;

import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Runs one scripted scenario for check-mutations, which needs a mutated class first on the class path. */
final class ScenarioRunner {
    private ScenarioRunner() {}

    /**
     * Takes {@code CLASS#METHOD}, or {@code PACKAGE.CLASS#METHOD} for a sibling package. If that test fails, prints the
     * cause and exits with status 1.
     */
    public static void main(String[] arguments) {
        String methodName = "com.wakefield.wex." + (arguments[0].contains(".") ? "" : "simulator.") + arguments[0];
        SummaryGeneratingListener listener = new SummaryGeneratingListener();
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(DiscoverySelectors.selectMethod(methodName))
                                .build(),
                        listener);
        listener.getSummary().getFailures().forEach(failure -> System.out.println(failure.getException()));
        System.exit(listener.getSummary().getTestsSucceededCount() == 1 ? 0 : 1);
    }
}
