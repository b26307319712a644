package com.wakefield.wex.client.itch;

import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.util.List;

/**
 * What an {@link ItchClient} reads.
 *
 * @param servers the {@code itch} endpoints of one partition's publishers
 * @param snapshotServers their {@code glimpse} endpoints, or none to start with the day's first message
 * @param tradesOnly selects the session that has only trades
 * @param session that of {@link ItchClient#getSession} to resume at {@code nextSequence}, or empty
 */
public record ItchOptions(
        List<Endpoint> servers,
        List<Endpoint> snapshotServers,
        Credentials credentials,
        boolean tradesOnly,
        String session,
        long nextSequence) {
    public ItchOptions {
        servers = List.copyOf(servers);
        snapshotServers = List.copyOf(snapshotServers);
        if (servers.isEmpty()) {
            throw new IllegalArgumentException("servers is empty");
        }
        if (tradesOnly && !snapshotServers.isEmpty()) {
            throw new IllegalArgumentException(
                    "the session of trades has no snapshot, so snapshotServers must be empty");
        }
        if (nextSequence < 1) {
            throw new IllegalArgumentException("nextSequence " + nextSequence + " is not positive");
        }
    }

    public static ItchOptions forOrders(
            List<Endpoint> servers, List<Endpoint> snapshotServers, Credentials credentials) {
        return new ItchOptions(servers, snapshotServers, credentials, false, "", 1);
    }

    public static ItchOptions forTrades(List<Endpoint> servers, Credentials credentials) {
        return new ItchOptions(servers, List.of(), credentials, true, "", 1);
    }

    public ItchOptions withResumePosition(String resumedSession, long resumedSequence) {
        return new ItchOptions(servers, snapshotServers, credentials, tradesOnly, resumedSession, resumedSequence);
    }
}
