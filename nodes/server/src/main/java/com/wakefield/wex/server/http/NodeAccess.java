package com.wakefield.wex.server.http;

import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Secrets;
import com.wakefield.wex.config.cluster.Service;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;

/**
 * What a node needs to read other nodes' streams. Those are limited in number, so only nodes may open them: otherwise
 * idle clients could make a node look down. The token depends on the trading day, which keeps the days' events apart.
 */
public final class NodeAccess {
    static final String HEADER = "Authorization";

    private final String authorization;
    private final Optional<SSLContext> sslContext;

    public NodeAccess(ClusterConfig config) {
        this(config.clusterSecret(), config.tls().createClientContext(Service.HTTP));
    }

    NodeAccess(String secret, Optional<SSLContext> sslContext) {
        this.authorization =
                "Bearer " + HexFormat.of().formatHex(Secrets.deriveKey(secret, "wex-http".getBytes(UTF_8)));
        this.sslContext = sslContext;
    }

    /** Returns a route that passes only the requests of this cluster's nodes to {@code route}. */
    public Consumer<HttpExchange> restrictRoute(Consumer<HttpExchange> route) {
        return exchange -> {
            byte[] received = exchange.getAuthorization().getBytes(UTF_8);
            if (MessageDigest.isEqual(received, authorization.getBytes(UTF_8))) {
                route.accept(exchange);
            } else {
                exchange.sendText(FORBIDDEN, "this path is for the nodes of this cluster and trading day\n");
            }
        };
    }

    String getAuthorization() {
        return authorization;
    }

    Optional<SSLContext> getSslContext() {
        return sslContext;
    }
}
