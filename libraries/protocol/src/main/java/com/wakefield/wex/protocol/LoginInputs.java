package com.wakefield.wex.protocol;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.wakefield.wex.protocol.codec.LoginInputDecoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Keeps the {@code closedAgeMs} of a LoginInput current, by which a partition orders the logins of two clients. */
public final class LoginInputs {
    private LoginInputs() {}

    /** Returns {@code input}, or if its login has closed, a copy that is older by {@code delayNs}. */
    public static Frame addDelay(Frame input, long delayNs) {
        int closedAgeMs = input.decode(new LoginInputDecoder()).closedAgeMs();
        return closedAgeMs == 0 ? input : copyWithAge(input, closedAgeMs + NANOSECONDS.toMillis(delayNs));
    }

    /** Returns a copy of {@code input} for a closed login. {@code ageMs} must be positive. */
    public static Frame copyWithAge(Frame input, long ageMs) {
        UnsafeBuffer copy = new UnsafeBuffer(new byte[input.getLength()]);
        copy.putBytes(0, input.getBuffer(), input.getOffset(), copy.capacity());
        new LoginInputEncoder().wrap(copy, Frame.HEADER_LENGTH).closedAgeMs((int) Math.min(Integer.MAX_VALUE, ageMs));
        return new Frame().wrap(copy, 0);
    }
}
