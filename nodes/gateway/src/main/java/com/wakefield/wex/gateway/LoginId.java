package com.wakefield.wex.gateway;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Identifies a login. {@code token} is random, and distinguishes logins with equal numbers. */
record LoginId(int session, int number, long token, long clientId) {
    static LoginId fromInput(LoginInputDecoder input) {
        return new LoginId(input.session(), input.loginNumber(), input.loginToken(), input.clientId());
    }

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
