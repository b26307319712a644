package com.wakefield.wex.gateway;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Identifies a login. {@code token} is random, and distinguishes logins with equal numbers. */
record LoginId(int session, int number, long token, long clientId) {
    UnsafeBuffer encodeInput(int gracePeriodMs, int openingLoginNumber) {
        LoginInputEncoder encoder = new LoginInputEncoder();
        UnsafeBuffer input = Frame.allocate(encoder);
        encoder.session(session)
                .loginNumber(number)
                .loginToken(token)
                .clientId(clientId)
                .openingLoginNumber(openingLoginNumber)
                .cancelOnDisconnectMs(gracePeriodMs);
        return input;
    }
}
