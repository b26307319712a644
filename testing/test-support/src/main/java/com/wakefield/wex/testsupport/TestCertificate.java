package com.wakefield.wex.testsupport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** The PEM files of a self-signed certificate for localhost and 127.0.0.1, made by the JDK's keytool. */
public record TestCertificate(Path certificateFile, Path privateKeyFile) {
    private static final String ALIAS = "test";
    private static final String STORE_PASSWORD = "password";

    /**
     * Writes new files into {@code directory}.
     *
     * @param keytoolOptions more options of {@code keytool -genkeypair}, such as {@code -startdate}
     */
    public static TestCertificate generate(Path directory, String... keytoolOptions) {
        try {
            Path outputDirectory = Files.createTempDirectory(Files.createDirectories(directory), "tls");
            KeyStore store = runKeytool(outputDirectory.resolve("store.p12"), keytoolOptions);
            byte[] certificate = store.getCertificate(ALIAS).getEncoded();
            byte[] privateKey =
                    store.getKey(ALIAS, STORE_PASSWORD.toCharArray()).getEncoded();
            return new TestCertificate(
                    writePem(outputDirectory.resolve("certificate.pem"), "CERTIFICATE", certificate),
                    writePem(outputDirectory.resolve("key.pem"), "PRIVATE KEY", privateKey));
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("cannot generate a certificate in " + directory, e);
        }
    }

    /** Returns the table that, appended to a cluster file, enables TLS for {@code service}, such as "http". */
    public String formatTable(String service) {
        return "\n[tls." + service + "]\ncertificate = '" + certificateFile + "'\nprivate_key = '" + privateKeyFile
                + "'\n";
    }

    private static KeyStore runKeytool(Path storeFile, String... options) throws IOException, GeneralSecurityException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-alias", ALIAS, "-validity", "30"));
        command.addAll(List.of("-dname", "CN=localhost", "-ext", "SAN=dns:localhost,ip:127.0.0.1"));
        command.addAll(List.of("-keystore", storeFile.toString(), "-storepass", STORE_PASSWORD));
        command.addAll(List.of(options));
        Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
        if (keytool.onExit().join().exitValue() != 0) {
            throw new IOException("keytool failed: " + output);
        }
        return KeyStore.getInstance(storeFile.toFile(), STORE_PASSWORD.toCharArray());
    }

    private static Path writePem(Path file, String label, byte[] content) throws IOException {
        String body = Base64.getMimeEncoder().encodeToString(content);
        return Files.writeString(file, "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
    }
}
