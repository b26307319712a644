package com.wakefield.wex.config.accounts;

import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.transport.Credentials;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Generates accounts and passwords. */
public final class Accounts {
    /** The width of SoupBinTCP's username field. */
    static final int MAX_ITCH_USERNAME_LENGTH = 6;

    /** The width of SoupBinTCP's password field. */
    static final int MAX_ITCH_PASSWORD_LENGTH = 10;

    /** 130 bits. */
    static final int PASSWORD_LENGTH = 26;

    public static final int ACCOUNTS_PER_OTHER_PROTOCOL = 2;

    /** One case only, because SoupBinTCP ignores case, and without the look-alikes 0, O, 1 and I. */
    private static final String PASSWORD_ALPHABET = "ABCDEFGHJKLMNPQRSTUVWXYZ23456789";

    private Accounts() {}

    /** Returns {@code sessionCount} native sessions, and two accounts of every other protocol. */
    public static List<Account> generate(int sessionCount, RandomGenerator random) {
        return generate(sessionCount, ACCOUNTS_PER_OTHER_PROTOCOL, random);
    }

    /**
     * Returns native sessions 1 to {@code sessionCount}, then {@code fixSessionCount} FIX sessions, then two accounts
     * of every other protocol. The n-th account of each protocol belongs to the n-th member.
     */
    public static List<Account> generate(int sessionCount, int fixSessionCount, RandomGenerator random) {
        int maxTotalCount =
                MarketRules.MAX_SESSION - ACCOUNTS_PER_OTHER_PROTOCOL * (AccessProtocol.values().length - 2);
        requireCount("FIX session count", fixSessionCount, 0, maxTotalCount - 1);
        requireCount("session count", sessionCount, 1, maxTotalCount - fixSessionCount);
        List<Account> accounts = new ArrayList<>();
        for (AccessProtocol protocol : AccessProtocol.values()) {
            int count = switch (protocol) {
                case NATIVE -> sessionCount;
                case FIX -> fixSessionCount;
                default -> ACCOUNTS_PER_OTHER_PROTOCOL;
            };
            for (int number = 1; number <= count; number++) {
                Credentials credentials =
                        new Credentials(EnumNames.format(protocol) + "-" + number, generatePassword(protocol, random));
                accounts.add(new Account(accounts.size() + 1, "member-" + number, protocol, credentials));
            }
        }
        return accounts;
    }

    /**
     * Returns an account of {@code member} with a session above those of {@code accounts} and {@code removedSessions}.
     */
    public static Account generateNextAccount(
            List<Account> accounts,
            Set<Integer> removedSessions,
            String member,
            AccessProtocol protocol,
            RandomGenerator random) {
        int session = 1
                + Stream.concat(accounts.stream().map(Account::session), removedSessions.stream())
                        .reduce(0, Math::max);
        requireCount("session", session, 1, MarketRules.MAX_SESSION);
        // An ITCH username has only six characters.
        String prefix = protocol == AccessProtocol.ITCH ? "i" : EnumNames.format(protocol) + "-";
        return new Account(
                session, member, protocol, new Credentials(prefix + session, generatePassword(protocol, random)));
    }

    /** Returns {@code member}, or throws an IllegalArgumentException if it has none of {@code accounts}. */
    public static String requireMember(List<Account> accounts, String member) {
        if (accounts.stream().noneMatch(account -> account.member().equals(member))) {
            throw new IllegalArgumentException("member " + member + " has no account in " + CredentialsFile.NAME);
        }
        return member;
    }

    public static String generatePassword(AccessProtocol protocol, RandomGenerator random) {
        return generatePassword(protocol == AccessProtocol.ITCH ? MAX_ITCH_PASSWORD_LENGTH : PASSWORD_LENGTH, random);
    }

    static String generatePassword(int length, RandomGenerator random) {
        StringBuilder password = new StringBuilder();
        random.ints(length, 0, PASSWORD_ALPHABET.length())
                .forEach(index -> password.append(PASSWORD_ALPHABET.charAt(index)));
        return password.toString();
    }

    private static void requireCount(String name, int count, int minCount, int maxCount) {
        if (count < minCount || count > maxCount) {
            throw new IllegalArgumentException(
                    "the " + name + " " + count + " must be from " + minCount + " to " + maxCount);
        }
    }
}
