package com.wakefield.wex.load.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.wakefield.wex.checker.digest.RunShard;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The file with the options of a load run. */
public final class RunFile {
    static final String NAME = "run.json";

    private RunFile() {}

    /** Returns the shard that wrote {@code outputDirectory}, unless another recorder wrote that. */
    public static Optional<RunShard> findShard(Path outputDirectory) {
        return Optional.of(outputDirectory.resolve(NAME))
                .filter(Files::exists)
                .map(file -> JsonFiles.read(file, JsonNode.class))
                .map(options -> new RunShard(
                        options.path("seed").asLong(),
                        options.at("/shard/number").asInt(1),
                        options.at("/shard/count").asInt(1)));
    }
}
