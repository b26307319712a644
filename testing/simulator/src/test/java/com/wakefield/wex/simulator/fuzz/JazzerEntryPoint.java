package com.wakefield.wex.simulator.fuzz;

import com.code_intelligence.jazzer.api.BugDetectors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The methods that Jazzer calls by name; see docs/fuzzing.md. */
public final class JazzerEntryPoint {
    private static FuzzTarget target;
    private static boolean closed;

    private JazzerEntryPoint() {}

    /** Takes the name of a target and its corpus directory, and adds the target's seeds to that corpus. */
    public static void fuzzerInitialize(String[] arguments) throws IOException {
        Map<String, Supplier<FuzzTarget>> factories = FuzzTarget.getFactories();
        if (!factories.containsKey(arguments[0])) {
            throw new IllegalArgumentException(
                    "unknown target " + arguments[0] + ", expected one of " + factories.keySet());
        }
        // A connection to any other address remains a finding.
        BugDetectors.allowNetworkConnections(HttpFuzzTarget::isOwnEndpoint);
        target = factories.get(arguments[0]).get();
        List<byte[]> seeds = target.createSeeds();
        for (int index = 0; index < seeds.size(); index++) {
            Files.write(Path.of(arguments[1], "seed-" + index), seeds.get(index));
        }
    }

    public static synchronized void fuzzerTestOneInput(byte[] input) {
        if (!closed) {
            target.runInput(input);
        }
    }

    /** After a signal, this runs in a shutdown hook while the fuzzing thread continues. */
    public static synchronized void fuzzerTearDown() {
        closed = true;
        target.close();
    }
}
