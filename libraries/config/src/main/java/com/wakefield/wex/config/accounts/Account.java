package com.wakefield.wex.config.accounts;

import com.wakefield.wex.transport.Credentials;

/**
 * One row of credentials.csv.
 *
 * @param session unique among all accounts, from 1
 * @param member the firm; a drop copy receives the reports of every trading session of its member
 */
public record Account(int session, String member, AccessProtocol protocol, Credentials credentials) {
    /**
     * Returns this account as an order gateway authenticates it. Only a FIX gateway may log in as a FIX account,
     * because it assigns the account's order IDs, so there the password is {@code clusterSecret} and the session, since
     * a username can pass to another session.
     */
    public Account toNativeAccount(String clusterSecret) {
        return protocol.isFix() ? withPassword(clusterSecret + "/" + session) : this;
    }

    public Account withPassword(String password) {
        return new Account(session, member, protocol, new Credentials(credentials.username(), password));
    }
}
