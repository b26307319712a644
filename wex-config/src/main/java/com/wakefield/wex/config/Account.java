package com.wakefield.wex.config;

import com.wakefield.wex.transport.Credentials;

/**
 * One row of credentials.csv.
 *
 * @param session unique among all accounts, from 1
 * @param member the firm; a drop copy receives the reports of every trading session of its member
 */
public record Account(int session, String member, AccessProtocol protocol, Credentials credentials) {}
