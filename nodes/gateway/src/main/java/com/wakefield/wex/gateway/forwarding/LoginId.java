package com.wakefield.wex.gateway.forwarding;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/** Identifies a login. {@code token} is random, and distinguishes logins with equal numbers. */
public record LoginId(int session, int number, long token, long clientId) {
    /** Returns a LoginInput of this login. {@code fieldWriter} sets its other fields. */
    public UnsafeBuffer encodeInput(Consumer<LoginInputEncoder> fieldWriter) {
        LoginInputEncoder encoder = new LoginInputEncoder();
        UnsafeBuffer input = Frame.allocate(encoder);
        fieldWriter.accept(
                encoder.session(session).loginNumber(number).loginToken(token).clientId(clientId));
        return input;
    }
}
