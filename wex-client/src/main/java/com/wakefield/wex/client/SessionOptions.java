package com.wakefield.wex.client;

import com.wakefield.wex.protocol.codec.ReplayStart;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.util.List;

/**
 * How a {@link TradingSession} logs in.
 *
 * @param gateways tried in order; any gateway serves any session
 * @param tradingDay YYYYMMDD; the exchange refuses a login for another day
 * @param replayStart where the streams without a resume position start
 * @param resumePositions from {@link TradingSession#getStreamPositions} of an earlier process
 */
public record SessionOptions(
        List<Endpoint> gateways,
        Credentials credentials,
        int tradingDay,
        ReplayStart replayStart,
        List<StreamPosition> resumePositions) {
    public SessionOptions {
        gateways = List.copyOf(gateways);
        resumePositions = List.copyOf(resumePositions);
    }

    /** Creates options that deliver every report of the day, so that a restarted program misses no fill. */
    public SessionOptions(List<Endpoint> gateways, Credentials credentials, int tradingDay) {
        this(gateways, credentials, tradingDay, ReplayStart.START_OF_DAY, List.of());
    }
}
