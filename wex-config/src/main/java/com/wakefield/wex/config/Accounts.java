package com.wakefield.wex.config;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.transport.Credentials;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Generates the accounts of a new cluster. */
public final class Accounts {
    /** The width of SoupBinTCP's username field. */
    static final int MAX_ITCH_USERNAME_LENGTH = 6;

    /** The width of SoupBinTCP's password field. */
    static final int MAX_ITCH_PASSWORD_LENGTH = 10;

    /** 130 bits. */
    static final int PASSWORD_LENGTH = 26;

    private static final int ACCOUNTS_PER_OTHER_PROTOCOL = 2;

    /** One case only, because SoupBinTCP ignores case, and without the look-alikes 0, O, 1 and I. */
    private static final String PASSWORD_ALPHABET = "ABCDEFGHJKLMNPQRSTUVWXYZ23456789";

    private Accounts() {}

    /**
     * Returns native sessions 1 to {@code sessionCount}, each of its own member, followed by two accounts of every
     * other protocol, which belong to the first two members.
     */
    public static List<Account> generate(int sessionCount, RandomGenerator random) {
        int maxSessionCount =
                MarketRules.MAX_SESSION - ACCOUNTS_PER_OTHER_PROTOCOL * (AccessProtocol.values().length - 1);
        if (sessionCount < 1 || sessionCount > maxSessionCount) {
            throw new IllegalArgumentException(
                    "the session count " + sessionCount + " must be from 1 to " + maxSessionCount);
        }
        List<Account> accounts = new ArrayList<>();
        for (AccessProtocol protocol : AccessProtocol.values()) {
            int count = protocol == AccessProtocol.NATIVE ? sessionCount : ACCOUNTS_PER_OTHER_PROTOCOL;
            int passwordLength = protocol == AccessProtocol.ITCH ? MAX_ITCH_PASSWORD_LENGTH : PASSWORD_LENGTH;
            for (int number = 1; number <= count; number++) {
                Credentials credentials = new Credentials(
                        EnumNames.format(protocol) + "-" + number, generatePassword(passwordLength, random));
                accounts.add(new Account(accounts.size() + 1, "member-" + number, protocol, credentials));
            }
        }
        return accounts;
    }

    static String generatePassword(int length, RandomGenerator random) {
        StringBuilder password = new StringBuilder();
        random.ints(length, 0, PASSWORD_ALPHABET.length())
                .forEach(index -> password.append(PASSWORD_ALPHABET.charAt(index)));
        return password.toString();
    }
}
