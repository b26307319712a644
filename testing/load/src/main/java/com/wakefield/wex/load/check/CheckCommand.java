package com.wakefield.wex.load.check;

import com.wakefield.wex.checker.CheckResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code wex check}. */
@Command(
        name = "check",
        description = "Checks recorded histories against every promise, and against the journals.",
        footer = {
            "",
            "Exits with 1 if a promise is violated.",
            "For a run on many hosts:",
            "  wex check O --write-digest F             on each load host",
            "  wex check F... --dir D --write-digest G  on each replica host",
            "  wex check F... G...                      anywhere"
        })
public final class CheckCommand implements Callable<Integer> {

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "O", description = "Output directories of 'wex load', or digest files.")
    private List<Path> paths = new ArrayList<>();

    @Option(names = "--dir", paramLabel = "D", description = "The cluster directory. Reads its journals on this host.")
    private @Nullable Path clusterDirectory;

    @Option(
            names = "--write-digest",
            paramLabel = "FILE",
            description =
                    "Writes a digest of the local histories and journals for a later check, instead of a verdict.")
    private @Nullable Path digestFile;

    @Override
    public Integer call() throws IOException {
        if (paths.isEmpty() && clusterDirectory == null) {
            throw new ParameterException(spec.commandLine(), "Give an output directory, a digest file or --dir");
        }
        CheckInputs inputs = CheckInputs.load(paths, clusterDirectory);
        PrintWriter progress = spec.commandLine().getErr();
        progress.printf(
                "Reading %d histories and %d journals...%n",
                inputs.histories().size(), inputs.journals().size());
        if (digestFile != null) {
            DigestFile.write(digestFile, inputs.computeDigest());
            progress.printf("Wrote %s (%d bytes)%n", digestFile, Files.size(digestFile));
            return 0;
        }
        CheckResult result = inputs.check();
        spec.commandLine().getOut().println(result);
        return result.isClean() ? 0 : 1;
    }
}
