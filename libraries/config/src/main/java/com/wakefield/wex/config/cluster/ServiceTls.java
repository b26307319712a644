package com.wakefield.wex.config.cluster;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/**
 * One {@code [tls.SERVICE]} table of the cluster file. Its methods read the PEM files, and throw an
 * {@code InputException} that names the line of the cluster file and the cause.
 */
public final class ServiceTls {
    private static final String TRUSTED_KEY = "trusted_certificates";
    private static final char[] NO_PASSWORD = {};
    private static final int HANDSHAKE_BUFFER_LENGTH = 128 * 1024;

    private final PemFile certificateFile;
    private final PemFile privateKeyFile;
    private final PemFile trustedFile;

    ServiceTls(TomlSection table) {
        certificateFile = PemFile.read(table, "certificate");
        privateKeyFile = PemFile.read(table, "private_key");
        trustedFile = table.hasKey(TRUSTED_KEY) ? PemFile.read(table, TRUSTED_KEY) : certificateFile;
        table.rejectUnknownKeys();
    }

    /** Returns a context that presents the certificate chain, after checking its dates and its private key. */
    public SSLContext createServerContext() {
        List<X509Certificate> chain = certificateFile.readCertificates();
        chain.forEach(this::requireValidNow);
        PublicKey publicKey = chain.get(0).getPublicKey();
        PrivateKey privateKey = privateKeyFile.readPrivateKey(publicKey.getAlgorithm());
        try {
            if (!isKeyPair(publicKey, privateKey)) {
                throw privateKeyFile.createError("not the key of the first certificate in " + certificateFile.path());
            }
            KeyStore keyStore = createKeyStore();
            keyStore.setKeyEntry("server", privateKey, NO_PASSWORD, chain.toArray(X509Certificate[]::new));
            KeyManagerFactory factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            factory.init(keyStore, NO_PASSWORD);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(factory.getKeyManagers(), new TrustManager[0], null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw privateKeyFile.createError("unusable for TLS: " + e.getMessage());
        }
    }

    /** Returns a context that trusts only this service's certificates. It needs no private key. */
    public SSLContext createClientContext() {
        return createClientContext(trustedFile);
    }

    /**
     * Performs a handshake in memory, as a client of {@code host} that trusts the certificate itself unless
     * {@code checksIssuer}.
     */
    void requireValidFor(String host, boolean checksIssuer) {
        SSLEngine server = createServerContext().createSSLEngine();
        server.setUseClientMode(false);
        SSLEngine client = createClientContext(checksIssuer ? trustedFile : certificateFile)
                .createSSLEngine(host, 0);
        client.setUseClientMode(true);
        SSLParameters parameters = client.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        client.setSSLParameters(parameters);
        ByteBuffer toServer = ByteBuffer.allocate(HANDSHAKE_BUFFER_LENGTH);
        ByteBuffer toClient = ByteBuffer.allocate(HANDSHAKE_BUFFER_LENGTH);
        try {
            int byteCount;
            do {
                byteCount = advanceHandshake(client, toClient, toServer) + advanceHandshake(server, toServer, toClient);
            } while (byteCount > 0);
        } catch (SSLException e) {
            throw certificateFile.createError("a client of " + host + " would refuse it: " + e.getMessage());
        }
    }

    /** Returns how many bytes {@code engine} has read and written. */
    private static int advanceHandshake(SSLEngine engine, ByteBuffer input, ByteBuffer output) throws SSLException {
        int readCount = engine.unwrap(
                        input.flip(), ByteBuffer.allocate(engine.getSession().getApplicationBufferSize()))
                .bytesConsumed();
        input.compact();
        Stream.generate(engine::getDelegatedTask).takeWhile(Objects::nonNull).forEach(Runnable::run);
        return readCount + engine.wrap(ByteBuffer.allocate(0), output).bytesProduced();
    }

    private static SSLContext createClientContext(PemFile trustedFile) {
        try {
            KeyStore keyStore = createKeyStore();
            for (X509Certificate certificate : trustedFile.readCertificates()) {
                keyStore.setCertificateEntry("trusted-" + keyStore.size(), certificate);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(keyStore);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw trustedFile.createError("unusable for TLS: " + e.getMessage());
        }
    }

    /** Returns the earliest expiry in the chain, since clients refuse it from then on. */
    public Instant readExpiryTime() {
        return certificateFile.readCertificates().stream()
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    String formatKeys() {
        return Stream.of(certificateFile, privateKeyFile, trustedFile)
                .distinct()
                .map(file -> ClusterFile.formatPath(file.key(), file.path()))
                .collect(Collectors.joining());
    }

    private void requireValidNow(X509Certificate certificate) {
        Instant start = certificate.getNotBefore().toInstant();
        Instant end = certificate.getNotAfter().toInstant();
        Instant now = Instant.now();
        if (now.isBefore(start) || now.isAfter(end)) {
            throw certificateFile.createError("the certificate of " + certificate.getSubjectX500Principal()
                    + " is valid only from " + start + " to " + end);
        }
    }

    /** The JDK accepts a mismatched key, and then fails every handshake. */
    private static boolean isKeyPair(PublicKey publicKey, PrivateKey privateKey) throws GeneralSecurityException {
        Signature signature = Signature.getInstance(
                switch (publicKey.getAlgorithm()) {
                    case "RSA" -> "SHA256withRSA";
                    case "EC" -> "SHA256withECDSA";
                    default -> publicKey.getAlgorithm();
                });
        signature.initSign(privateKey);
        signature.update(publicKey.getEncoded());
        byte[] signatureBytes = signature.sign();
        signature.initVerify(publicKey);
        signature.update(publicKey.getEncoded());
        try {
            return signature.verify(signatureBytes);
        } catch (SignatureException differentKeySize) {
            return false;
        }
    }

    /** The store stays in memory. PKCS12 would spend 10,000 hash iterations on encrypting the key. */
    private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
        KeyStore keyStore = KeyStore.getInstance("JKS");
        keyStore.load(null, null);
        return keyStore;
    }
}
