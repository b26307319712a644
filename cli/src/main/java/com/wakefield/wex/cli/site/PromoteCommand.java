package com.wakefield.wex.cli.site;

import com.wakefield.wex.admin.Operation;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.NodeReplies;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.ConfigVersion;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.transport.Clock;
import com.wakefield.wex.transport.system.SystemClock;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code wex cluster promote}. */
@Command(
        name = "promote",
        sortOptions = false,
        description = {
            "Makes the standby site of D the exchange, halted until 'wex admin resume --market', and prints what was lost.",
            "It first fences the old site and fetches its last entries. If all of that site's replicas answer and are intact, nothing is lost and open orders stay. The old site then becomes the standby. If the command is interrupted, repeat it."
        })
public final class PromoteCommand extends AdminSubcommand {
    @Option(
            names = "--old-site-is-fenced",
            description =
                    "States that members cannot reach the old site. Allows a loss, and is required if one of its replicas does not answer, or this site lags.")
    private boolean isOldSiteFenced;

    @Option(
            names = "--keep-open-orders",
            description = "Keeps the open orders after a loss too, although members may have canceled them in it.")
    private boolean keepsOpenOrders;

    @Override
    protected boolean acceptsPassiveSite() {
        return true;
    }

    @Override
    protected boolean acceptsLaterDay() {
        return true;
    }

    @Override
    protected void runCommand(AdminClient client) {
        Promotion.Request request = new Promotion.Request(
                isOldSiteFenced,
                keepsOpenOrders,
                client.getTimeout(),
                new SecureRandom().nextLong(),
                client.getOperatorName(),
                formatCommandLine());
        new Promotion(new NetworkClient(client), request, getOutput(), this::printProgress).promoteSite();
    }

    private record NetworkClient(AdminClient client) implements OperatorClient {
        @Override
        public Clock getClock() {
            return new SystemClock();
        }

        @Override
        public ConfigVersion readVersion() {
            return client.refreshVersion();
        }

        @Override
        public <Q extends Record, R extends Record> NodeReplies<R> callNodes(
                List<NodeConfig> nodes, Operation<Q, R> operation, Q request, Duration timeout) {
            return client.callNodes(nodes, operation, request, timeout);
        }
    }
}
