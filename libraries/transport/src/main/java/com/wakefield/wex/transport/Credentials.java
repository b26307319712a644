package com.wakefield.wex.transport;

import com.wakefield.wex.protocol.codec.ChallengeResponseEncoder;

/** What a client authenticates with. The password never crosses the network. */
public record Credentials(String username, String password) {
    public Credentials {
        if (!username.matches("\\p{Graph}{1," + ChallengeResponseEncoder.usernameLength() + "}")) {
            throw new IllegalArgumentException(
                    "username '" + username + "' must be 1 to 32 printable ASCII characters without spaces");
        }
        if (password.isEmpty()) {
            throw new IllegalArgumentException("the password of '" + username + "' is empty");
        }
    }

    @Override
    public String toString() {
        return username;
    }
}
