import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Imitates a hypervisor that withholds CPU time. On each CPU of this process, a real-time thread spins for a share of
 * the time, in independent pauses of exponential length. Arguments: PERCENT SECONDS.
 */
public final class NoisyHost {
    private static final double MEAN_PAUSE_NS = 3e6;
    private static final double MAX_PAUSE_NS = 15e6;
    private static final double MAX_PERCENT = 50;

    private NoisyHost() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        double percent = arguments.length == 2 ? Double.parseDouble(arguments[0]) : 0;
        if (!(percent > 0 && percent <= MAX_PERCENT)) {
            exitWithError("expected PERCENT, above 0 and up to " + MAX_PERCENT + ", and SECONDS");
        }
        for (int cpu : listAllowedCpus()) {
            Thread thread = new Thread(() -> withholdCpu(cpu, MEAN_PAUSE_NS * (100 - percent) / percent));
            thread.setDaemon(true);
            thread.start();
        }
        Thread.sleep(Math.round(Double.parseDouble(arguments[1]) * 1000));
    }

    private static int[] listAllowedCpus() throws IOException {
        String ranges = Files.readString(Path.of("/proc/self/status"))
                .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
        return Stream.of(ranges.split(","))
                .map(range -> range.split("-"))
                .flatMapToInt(bounds ->
                        IntStream.rangeClosed(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1])))
                .toArray();
    }

    private static void withholdCpu(int cpu, double meanIntervalNs) {
        try {
            String threadId = Files.readSymbolicLink(Path.of("/proc/thread-self"))
                    .getFileName()
                    .toString();
            runCommand("taskset", "--cpu-list", "--pid", Integer.toString(cpu), threadId);
            runCommand("chrt", "--fifo", "--pid", "1", threadId);
        } catch (IOException | InterruptedException e) {
            exitWithError("cannot run a real-time thread on CPU " + cpu + ": " + e.getMessage());
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        while (true) {
            LockSupport.parkNanos((long) (random.nextExponential() * meanIntervalNs));
            long endNs = System.nanoTime() + (long) Math.min(MAX_PAUSE_NS, random.nextExponential() * MEAN_PAUSE_NS);
            while (System.nanoTime() < endNs) {
                Thread.onSpinWait();
            }
        }
    }

    private static void runCommand(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes());
        if (process.waitFor() != 0) {
            throw new IOException(output.strip());
        }
    }

    private static void exitWithError(String message) {
        System.err.println("NoisyHost: " + message);
        System.exit(1);
    }
}
