package com.wakefield.wex.config.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Generates and validates the secrets of nodes and operators. */
public final class Secrets {
    private static final int MIN_LENGTH = 16;

    private Secrets() {}

    public static String generateSecret() {
        return Accounts.generatePassword(Accounts.PASSWORD_LENGTH, new SecureRandom());
    }

    /** Returns 32 bytes that depend on {@code secret} and {@code context} and reveal neither: their HMAC-SHA256. */
    public static byte[] deriveKey(String secret, byte[]... context) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
            Arrays.stream(context).forEach(mac::update);
            return mac.doFinal();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK does not provide HmacSHA256", e);
        }
    }

    /** Returns {@code secret}, or throws an IllegalArgumentException. */
    public static String requireMinLength(String secret) {
        if (secret.length() < MIN_LENGTH) {
            throw new IllegalArgumentException("the secret must have at least " + MIN_LENGTH + " characters");
        }
        return secret;
    }
}
