package com.wakefield.wex.load;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.load.measurement.TimeRange;
import com.wakefield.wex.load.synthetic.Profile;
import com.wakefield.wex.load.synthetic.RateSchedule;
import com.wakefield.wex.load.synthetic.SyntheticMarket;
import com.wakefield.wex.protocol.MarketRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Synthetic traffic: sessions by Zipf's law with exponent 1, and symbols by the weights of their listings. */
public final class ProfileTraffic implements Traffic {
    /**
     * Resting orders per message of the peak: deep books that are built before a surge peaks, and barely alter the mix.
     */
    private static final double RESTING_ORDER_SHARE = 0.025;

    private static final double MAX_DEFAULT_RESTING_ORDER_COUNT = 2_000_000;

    private final LoadOptions options;
    private final RateSchedule schedule;
    private final SyntheticMarket market;
    private final Map<Account, Double> sessionRates = new LinkedHashMap<>();
    private final @Nullable Account floodingAccount;

    public ProfileTraffic(ClusterConfig config, LoadOptions options) {
        this.options = options;
        double rate = requireNonNull(options.rate).doubleValue();
        schedule = RateSchedule.of(
                requireNonNull(options.profile), rate, requireNonNull(options.seconds), options.restingOrders);
        market = new SyntheticMarket(config.listings(), options.hotSymbolRate / rate, options.priceLevels);

        int floodingCount = options.floodRate > 0 ? 1 : 0;
        List<Account> accounts = rankAccounts(config, options, 1 + floodingCount);
        int regularCount = accounts.size() - floodingCount;
        double[] weights = IntStream.range(0, regularCount)
                .map(index -> 1 + index / options.sessionsPerRank)
                .mapToDouble(rank -> 1.0 / rank)
                .toArray();
        double totalWeight = Arrays.stream(weights).sum();
        for (int index = 0; index < regularCount; index++) {
            sessionRates.put(accounts.get(index), rate * weights[index] / totalWeight);
        }
        floodingAccount = floodingCount == 0 ? null : accounts.get(regularCount);
        if (floodingAccount != null) {
            sessionRates.put(floodingAccount, (double) options.floodRate);
        }
    }

    @Override
    public Map<Account, Double> getSessionRates() {
        return sessionRates;
    }

    @Override
    public TimeRange getPeak() {
        return schedule.getPeak();
    }

    @Override
    public long getEndNs() {
        return schedule.endNs();
    }

    @Override
    public boolean isMeasured(Account account) {
        return !account.equals(floodingAccount);
    }

    @Override
    public RequestSource createSource(List<LoadSession> sessions) {
        double[] shares = sessions.stream()
                .mapToDouble(session -> sessionRates.getOrDefault(session.getAccount(), 0.0) / schedule.peakRate())
                .toArray();
        double restingOrderCount = options.restingOrders > 0
                ? (double) options.restingOrders
                : Math.min(
                        RESTING_ORDER_SHARE * schedule.getExpectedPeakMessageCount(), MAX_DEFAULT_RESTING_ORDER_COUNT);
        long seed = options.seed * MarketRules.MAX_SESSION
                + sessions.get(0).getAccount().session();
        SplittableRandom random = new SplittableRandom(seed);
        SyntheticTrader[] traders = new SyntheticTrader[sessions.size()];
        for (int index = 0; index < traders.length; index++) {
            int targetOrderCount = (int) Math.round(shares[index] * restingOrderCount);
            traders[index] = new SyntheticTrader(
                    sessions.get(index), market, random, targetOrderCount, options.profile == Profile.OVERLOAD);
        }
        return new ProfileSource(schedule, traders, shares, random, MICROSECONDS.toNanos(options.burstIntervalUs));
    }

    /** Returns at least {@code minCount} sessions, busiest first. The protocols alternate while both have some left. */
    private static List<Account> rankAccounts(ClusterConfig config, LoadOptions options, int minCount) {
        List<Account> nativeAccounts = config.getAccounts(AccessProtocol.NATIVE);
        int fixCount = options.fixSessions;
        List<Account> fixAccounts = SessionPlan.selectAccounts(config, AccessProtocol.FIX, "--fix-sessions", fixCount);
        int nativeCount = requireNonNullElse(options.sessions, fixCount > 0 ? 0 : nativeAccounts.size());
        LoadOptions.requireRange("--sessions", nativeCount, Math.max(0, minCount - fixCount), nativeAccounts.size());
        List<Account> accounts = new ArrayList<>(nativeAccounts.subList(0, nativeCount));
        for (int index = 0; index < fixCount; index++) {
            accounts.add(Math.min(2 * index + 1, accounts.size()), fixAccounts.get(index));
        }
        return accounts;
    }
}
