package com.wakefield.wex.launcher;

import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.config.cluster.TlsSettings;
import com.wakefield.wex.server.monitor.Health;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URL;
import java.security.cert.CertificateException;
import java.util.Optional;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;

/** Requests nodes' health over HTTP or HTTPS. Thread-safe. */
public final class HealthClient {
    private static final int TIMEOUT_MS = 2_000;
    private static final int MAX_RESPONSE_BYTES = 65_536;

    private final TlsSettings tls;
    private final Optional<SSLContext> sslContext;

    public HealthClient(TlsSettings tls) {
        this.tls = tls;
        this.sslContext = tls.createClientContext(Service.HTTP);
    }

    /** Returns nothing if no node answers. Throws if the server's certificate is not trusted or names another host. */
    public Optional<Health> fetchHealth(NodeConfig node) throws CertificateException {
        return fetchHealth(node, tls);
    }

    private Optional<Health> fetchHealth(NodeConfig node, TlsSettings settings) throws CertificateException {
        try {
            HttpURLConnection connection =
                    openConnection(settings.getHttpUri(node, Health.PATH).toURL());
            boolean ready = connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            try (InputStream body = ready ? connection.getInputStream() : connection.getErrorStream()) {
                return body == null
                        ? Optional.empty()
                        : Optional.of(Health.parseJson(body.readNBytes(MAX_RESPONSE_BYTES)));
            }
        } catch (IOException e) {
            if (e.getCause() instanceof CertificateException cause) {
                throw cause;
            }
            // A node uses a new TLS table only after its restart. The request has no secret.
            return settings.isEnabled(Service.HTTP) ? fetchHealth(node, TlsSettings.NONE) : Optional.empty();
        }
    }

    private HttpURLConnection openConnection(URL url) throws IOException {
        HttpURLConnection connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(TIMEOUT_MS);
        connection.setReadTimeout(TIMEOUT_MS);
        if (connection instanceof HttpsURLConnection secureConnection) {
            secureConnection.setSSLSocketFactory(sslContext.orElseThrow().getSocketFactory());
        }
        return connection;
    }
}
