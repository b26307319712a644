package com.wakefield.wex.cli.cluster;

import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.cli.site.StandbyOptions;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.cluster.HostsFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.SubscriberDemand;
import com.wakefield.wex.launcher.ClusterOptions;
import com.wakefield.wex.launcher.DirectoryOption;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code wex cluster plan}. */
@Command(
        name = "plan",
        sortOptions = false,
        description = {
            "Writes the files of a cluster on many machines, and prints each host's nodes.",
            "Replicas of one partition never share a host. Replicas and gateways get their own hosts if there are enough."
        })
final class PlanCommand implements Runnable {
    @Spec
    private CommandSpec spec;

    @Option(names = "--hosts", required = true, paramLabel = "FILE", description = "One host a line; at least three.")
    private Path hostsFile;

    @Option(
            names = "--subscribers",
            paramLabel = "N",
            description = "Chooses --relays and feed_interval_ms for N feed subscribers on small machines.")
    private @Nullable Integer subscriberCount;

    @Option(
            names = "--subscriber-protocol",
            paramLabel = "udp|tcp|websocket",
            description = "How the --subscribers get their books (default: udp, as the client library does).")
    private SubscriberDemand.Protocol subscriberProtocol = SubscriberDemand.Protocol.UDP;

    @Option(
            names = "--subscriber-interval-ms",
            paramLabel = "MS",
            defaultValue = "100",
            description = "The conflation interval of the --subscribers (default: ${DEFAULT-VALUE}).")
    private int subscriberIntervalMs;

    @Option(
            names = "--fix-daily-requests",
            paramLabel = "N",
            defaultValue = "350000",
            description = "A FIX session's mean requests per day, which size --fix-shards (default: ${DEFAULT-VALUE}).")
    private int dailyFixRequestCount;

    @Mixin
    private DirectoryOption directoryOption;

    @Mixin
    private ClusterOptions clusterOptions;

    @Mixin
    private StandbyOptions standbyOptions;

    @Override
    public void run() {
        List<String> hosts = HostsFile.read(hostsFile);
        standbyOptions.validateForNewCluster(hosts);
        SubscriberDemand subscribers = subscriberCount == null
                ? null
                : new SubscriberDemand(subscriberCount, subscriberProtocol, subscriberIntervalMs);
        ClusterDirectory directory = clusterOptions.createDistributedCluster(
                directoryOption.getPath(), hosts, subscribers, dailyFixRequestCount);
        printHosts(directory, hosts);
        standbyOptions
                .addToNewCluster(directory)
                .ifPresent(standby -> printHosts(
                        standby,
                        standby.getNodes().stream()
                                .map(NodeConfig::host)
                                .distinct()
                                .toList()));
    }

    private void printHosts(ClusterDirectory directory, List<String> hosts) {
        TextTable table = new TextTable("HOST", "NODES");
        for (String host : hosts) {
            List<String> names = directory.clusterFile().getHostNodes(host).stream()
                    .map(NodeConfig::name)
                    .toList();
            table.addRow(host, String.join(" ", names));
        }
        table.print(spec.commandLine().getOut());
        spec.commandLine()
                .getErr()
                .println("copy " + directory.path() + " to each host and run there: wex node --dir D --host HOST");
    }
}
