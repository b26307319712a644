package com.wakefield.wex.fix.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.directory.SymbolDirectory;
import com.wakefield.wex.fix.state.SessionState;
import com.wakefield.wex.protocol.ProtocolException;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** The reference data that a FIX gateway looks up. */
public final class FixDirectory {
    static final int NO_PARTITION = -1;

    private final ClusterConfig config;
    private final int shard;
    private final Map<String, Account> accountsByUsername = new LinkedHashMap<>();
    private final Map<String, MemberRules> rulesByMember;
    private final List<NodeConfig> gateways;
    private final Long2LongHashMap partitionsBySymbol = new Long2LongHashMap(NO_PARTITION);
    private @Nullable SymbolDirectory symbolDirectory;

    public FixDirectory(ClusterConfig config, int shard) {
        this.config = config;
        this.shard = shard;
        this.rulesByMember = config.getMemberRules();
        this.gateways = config.getNodes(NodeKind.GATEWAY).stream()
                .sorted(Comparator.comparing(NodeConfig::isSpareGateway))
                .toList();
        config.listings()
                .forEach(listing -> partitionsBySymbol.put(Symbols.encode(listing.symbol()), listing.partition()));
        for (Account account : config.accounts()) {
            if (account.protocol().isFix()) {
                accountsByUsername.put(account.credentials().username(), account);
            }
        }
    }

    int getTradingDay() {
        return config.tradingDay();
    }

    boolean isDayRenumbered() {
        return config.getFirstRecoveryNumber() > 0;
    }

    int getPartitionCount() {
        return config.getPartitionCount();
    }

    SymbolDirectory getSymbolDirectory() {
        if (symbolDirectory == null) {
            symbolDirectory = new SymbolDirectory(config.listings());
        }
        return symbolDirectory;
    }

    boolean isListed(long symbol) {
        return partitionsBySymbol.containsKey(symbol);
    }

    /** Returns the partition of {@code symbol}, or {@link #NO_PARTITION}. */
    int findPartition(long symbol) {
        return (int) partitionsBySymbol.get(symbol);
    }

    public Collection<Account> getAccounts() {
        return accountsByUsername.values();
    }

    @Nullable
    Account findAccount(String username) {
        return accountsByUsername.get(username);
    }

    /**
     * Returns the account of a Logon.
     *
     * @throws ProtocolException if the password is wrong or the account is not one of this shard
     */
    Account authenticate(String username, String password) {
        Account account = findAccount(username);
        if (account == null
                || !MessageDigest.isEqual(
                        password.getBytes(UTF_8),
                        account.credentials().password().getBytes(UTF_8))) {
            throw new ProtocolException("unknown SenderCompID (49) or wrong Password (554)");
        }
        if (!isInShard(account)) {
            throw new ProtocolException("this session must connect to one of " + config.getFixEndpoints(account));
        }
        return account;
    }

    /**
     * Returns whether {@code session} is that of {@code account}. After a promotion, the journal can have an account
     * that the configuration has lost, and whose number it has assigned again.
     */
    public boolean ownsSession(Account account, SessionState session) {
        return session.getMemberId() == getRules(account).getMemberId()
                && session.isDropCopy() != account.protocol().isTrading();
    }

    boolean isInShard(Account account) {
        return config.getFixShard(account) == shard;
    }

    /** Returns the member of each session. That of a removed account remains its member's. */
    Map<Integer, String> mapMembersBySession() {
        Map<Integer, String> members = new LinkedHashMap<>(config.removedSessions());
        config.accounts().forEach(account -> members.put(account.session(), account.member()));
        return members;
    }

    MemberRules getRules(Account account) {
        return requireNonNull(rulesByMember.get(account.member()));
    }

    int getGatewayCount() {
        return gateways.size();
    }

    /** Returns the index of the gateway, not a spare, at which the sessions of {@code memberId} start. */
    long getFirstGatewayIndex(long memberId) {
        return Math.floorMod(
                memberId,
                Math.max(
                        1,
                        gateways.stream().filter(node -> !node.isSpareGateway()).count()));
    }

    List<Endpoint> getGateways() {
        return gateways.stream()
                .map(gateway -> gateway.getEndpoint(Service.ORDER))
                .toList();
    }

    Endpoint getGateway(long index) {
        return gateways.get(Math.floorMod(index, gateways.size())).getEndpoint(Service.ORDER);
    }

    Credentials getNativeCredentials(Account account) {
        return account.toNativeAccount(config.clusterSecret()).credentials();
    }
}
