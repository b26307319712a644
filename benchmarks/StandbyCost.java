import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.LogRecord;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.JournalInfoDecoder;
import com.wakefield.wex.protocol.codec.JournalQueryEncoder;
import com.wakefield.wex.protocol.codec.ReplicaStatusDecoder;
import com.wakefield.wex.protocol.history.HistoryIds;
import com.wakefield.wex.replication.SavedEntry;
import com.wakefield.wex.replication.follower.FollowerOptions;
import com.wakefield.wex.replication.follower.JournalCursor;
import com.wakefield.wex.replication.follower.JournalFollower;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.system.SystemPlatform;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Usage: java StandbyCost.java CLUSTER_DIRECTORY RUN_DIRECTORY START_SECONDS END_SECONDS
 *
 * <p>Follows every replica set as a standby site does, but discards the entries, and only in half of the intervals
 * between the two times of a load run. Prints a line for each: whether it followed, the gateways' p50 and p99 in
 * microseconds, and the bytes received.
 */
public final class StandbyCost implements JournalFollower.Listener {
    /** For the followers to connect, which a real standby does only once. */
    private static final long SETTLE_NS = MILLISECONDS.toNanos(150);

    private static final long MEASUREMENT_NS = MILLISECONDS.toNanos(350);

    private final EventLoop loop = new EventLoop(new SystemPlatform());
    private final List<JournalFollower> followers = new ArrayList<>();
    private final ClusterConfig config;
    private long receivedLength;

    private StandbyCost(ClusterConfig config) {
        this.config = config;
    }

    public static void main(String[] arguments) throws IOException {
        StandbyCost cost =
                new StandbyCost(ClusterDirectory.open(Path.of(arguments[0])).loadConfig());
        while (!Files.exists(Path.of(arguments[1], "run.json"))) {
            cost.runFor(MILLISECONDS.toNanos(50));
        }
        long runStartNs = System.nanoTime();
        // Of each four intervals the middle two follow, so that a trend favors neither half.
        for (int index = 0; System.nanoTime() - runStartNs < Double.parseDouble(arguments[3]) * 1e9; index++) {
            boolean isMeasured = System.nanoTime() - runStartNs >= Double.parseDouble(arguments[2]) * 1e9;
            String line = cost.measureInterval((index + 1) % 4 >= 2);
            if (isMeasured) {
                System.out.println(line);
            }
        }
        System.exit(0);
    }

    @Override
    public void onEntry(LogRecord entry) {
        receivedLength += entry.getLength();
    }

    @Override
    public void onCurrentChange(boolean current) {}

    private String measureInterval(boolean follows) throws IOException {
        if (!follows) {
            followers.forEach(JournalFollower::close);
            followers.clear();
        } else if (followers.isEmpty()) {
            config.listReplicaSets().forEach(this::startFollowers);
        }
        runFor(SETTLE_NS);
        readLatencies();
        receivedLength = 0;
        runFor(MEASUREMENT_NS);
        return follows + " " + readLatencies() + " " + receivedLength;
    }

    /** Starts the three followers of a standby site at the end of the journal. */
    private void startFollowers(List<NodeConfig> replicas) {
        FollowerOptions options = FollowerOptions.forRemoteCopy("standby-cost", config, replicas, 0);
        ConnectionHandler handler = new ConnectionHandler() {
            /** A follower that states another history halts the set. */
            private List<Long> historyIds = List.of();

            @Override
            public void onOpen(Connection connection) {
                connection.append(new JournalQueryEncoder());
            }

            @Override
            public void onFrame(Connection connection, Frame frame) {
                if (frame.getType() == ReplicaStatusDecoder.TEMPLATE_ID) {
                    historyIds = HistoryIds.decodePayload(frame, frame.decode(new ReplicaStatusDecoder()));
                } else if (frame.getType() == JournalInfoDecoder.TEMPLATE_ID) {
                    long endPosition = frame.decode(new JournalInfoDecoder()).endPosition();
                    for (int index = 0; index < replicas.size(); index++) {
                        followers.add(new JournalFollower(
                                loop,
                                FollowerOptions.forRemoteCopy(options.name(), config, replicas, index),
                                new JournalCursor(0, endPosition, 0, 0, historyIds),
                                SavedEntry.NONE,
                                () -> {},
                                StandbyCost.this));
                    }
                    connection.close();
                }
            }

            @Override
            public void onClose(Connection connection, DisconnectReason reason, String message) {}
        };
        loop.connect(
                replicas.get(1).getEndpoint(options.service()), ConnectionOptions.INTERNAL, options.credentials(), handler);
    }

    /** Returns the p50 and the p99 since the previous call, each as the gateways' mean weighted by their requests. */
    private String readLatencies() throws IOException {
        double requestCount = 0;
        double p50Sum = 0;
        double p99Sum = 0;
        for (NodeConfig gateway : config.getNodes(NodeKind.GATEWAY)) {
            URI page = URI.create("http://" + gateway.getEndpoint(Service.HTTP) + "/latency");
            try (InputStream input = page.toURL().openStream()) {
                for (String line : new String(input.readAllBytes(), StandardCharsets.UTF_8).split("\n")) {
                    String[] fields = line.split(" ");
                    if (fields[0].equals("order")) {
                        requestCount += Double.parseDouble(fields[1]);
                        p50Sum += Double.parseDouble(fields[1]) * Double.parseDouble(fields[2]);
                        p99Sum += Double.parseDouble(fields[1]) * Double.parseDouble(fields[3]);
                    }
                }
            }
        }
        return Math.round(p50Sum / requestCount) + " " + Math.round(p99Sum / requestCount);
    }

    private void runFor(long durationNs) {
        boolean[] hasElapsed = {false};
        loop.createTimer(() -> hasElapsed[0] = true).schedule(durationNs);
        loop.runUntil(() -> hasElapsed[0], 0);
    }
}
