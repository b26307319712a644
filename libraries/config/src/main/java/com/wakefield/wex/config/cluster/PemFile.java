package com.wakefield.wex.config.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A PEM file that the cluster file names. It is read only when it is used, so a host needs only its own nodes' keys.
 *
 * @param key the key in {@code clusterFile} whose value is {@code path}
 * @param path absolute, or relative to the cluster directory
 */
record PemFile(Path clusterFile, int lineNumber, String key, Path path) {
    private static final Pattern PKCS8_BLOCK =
            Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

    static PemFile read(TomlSection table, String key) {
        Path path = table.convertValue(key, () -> Path.of(table.getString(key)));
        return new PemFile(table.getFile(), table.getLineNumber(key), key, path);
    }

    /** Returns the file's certificates, of which there is at least one. */
    List<X509Certificate> readCertificates() {
        String text = readText();
        if (!text.contains("-----BEGIN CERTIFICATE-----")) {
            throw createError("no BEGIN CERTIFICATE block");
        }
        try {
            return CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(text.getBytes(UTF_8)))
                    .stream()
                    .map(X509Certificate.class::cast)
                    .toList();
        } catch (CertificateException e) {
            throw createError("a block is not an X.509 certificate: " + e.getMessage());
        }
    }

    PrivateKey readPrivateKey(String algorithm) {
        Matcher block = PKCS8_BLOCK.matcher(readText());
        if (!block.find()) {
            throw createError(
                    "no BEGIN PRIVATE KEY block; 'openssl pkey -in FILE' converts a key to unencrypted PKCS#8");
        }
        try {
            byte[] encodedKey = Base64.getMimeDecoder().decode(block.group(1));
            return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encodedKey));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw createError("not a key of the certificate's algorithm, " + algorithm);
        }
    }

    InputException createError(String cause) {
        return new InputException(clusterFile, lineNumber, key + " " + resolvePath() + ": " + cause);
    }

    private Path resolvePath() {
        return clusterFile.resolveSibling(path);
    }

    private String readText() {
        try {
            return TextFiles.read(resolvePath());
        } catch (InputException e) {
            throw new InputException(clusterFile, lineNumber, key + " " + e.getMessage());
        }
    }
}
