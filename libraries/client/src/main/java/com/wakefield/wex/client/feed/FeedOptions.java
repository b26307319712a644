package com.wakefield.wex.client.feed;

import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.util.List;

/**
 * The configuration of a {@link FeedClient}.
 *
 * @param servers the feed endpoints of relays, tried in order; give each client another order, so that they spread
 * @param credentials of a feed account, which any number of clients may share
 * @param tradingDay YYYYMMDD; symbol sequences restart each day, so a server on another day is not used
 */
public record FeedOptions(
        List<Endpoint> servers,
        Credentials credentials,
        int tradingDay,
        Conflation conflation,
        FailoverOptions failover,
        FeedTransport transport) {
    public FeedOptions {
        if (servers.isEmpty()) {
            throw new IllegalArgumentException("servers is empty");
        }
        servers = List.copyOf(servers);
    }

    public FeedOptions(List<Endpoint> servers, Credentials credentials, int tradingDay, Conflation conflation) {
        this(servers, credentials, tradingDay, conflation, FailoverOptions.DEFAULTS);
    }

    public FeedOptions(
            List<Endpoint> servers,
            Credentials credentials,
            int tradingDay,
            Conflation conflation,
            FailoverOptions failover) {
        this(servers, credentials, tradingDay, conflation, failover, FeedTransport.AUTO);
    }

    public FeedOptions withTransport(FeedTransport newTransport) {
        return new FeedOptions(servers, credentials, tradingDay, conflation, failover, newTransport);
    }
}
