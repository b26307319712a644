package com.wakefield.wex.client.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.codec.BookAgeProbeDecoder;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.DisconnectReason;
import com.wakefield.wex.protocol.codec.FeedStatusEncoder;
import com.wakefield.wex.protocol.codec.PackedBooksEncoder;
import com.wakefield.wex.protocol.codec.SubscribeBookDecoder;
import com.wakefield.wex.protocol.codec.SubscribeRejectReason;
import com.wakefield.wex.protocol.codec.SubscribeRejectedEncoder;
import com.wakefield.wex.protocol.codec.UpdateTimeEncoder;
import com.wakefield.wex.testsupport.SimulatedProcess;
import com.wakefield.wex.testsupport.Simulation;
import com.wakefield.wex.transport.Acceptor;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.ConnectionHandler;
import com.wakefield.wex.transport.ConnectionOptions;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** The client against a mock server. The tests of wex-marketdata run it against real relays. */
class FeedClientTest implements Acceptor, ConnectionHandler {
    private static final long PENNY = Symbols.encode("PENNY");
    private static final long COSTLY = Symbols.encode("COSTLY");
    private static final int TRADING_DAY = 20270108;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedProcess server = simulation.startProcess("relay");
    private final List<String> requests = new ArrayList<>();
    private Connection connection;
    private long probeTimeNs;

    @Test
    void shouldResynchronizeOnlyTheSymbolOfADamagedUpdate() {
        FeedClient client = startClient();
        sendImage(PENNY, 7, 1, 0);
        sendImage(COSTLY, 7, Prices.MAX_PRICE, 0);
        assertThat(requests).isEmpty();

        sendImage(COSTLY, 8, Prices.MAX_PRICE, 1);

        assertThat(requests).containsExactly("COSTLY from 7");
        assertThat(client.findBook(PENNY).isStale()).isFalse();
        assertThat(client.findBook(COSTLY).isStale()).isTrue();
        assertThat(client.findBook(COSTLY).getSequence()).isEqualTo(7);
        sendImage(COSTLY, 8, Prices.MAX_PRICE, 0);
        assertThat(client.findBook(COSTLY).isStale()).isFalse();
    }

    @Test
    void shouldAcceptALowerSequenceOnlyAfterTheServerHasRejectedItsOwn() {
        FeedClient client = startClient();
        sendImage(PENNY, 7, 1, 0);
        sendImage(PENNY, 3, 1, 0);
        assertThat(client.findBook(PENNY).getSequence()).isEqualTo(7);

        server.execute(() -> connection
                .append(new SubscribeRejectedEncoder())
                .symbol(PENNY)
                .reason(SubscribeRejectReason.UNKNOWN_SEQUENCE));
        sendImage(PENNY, 3, 1, 0);

        assertThat(client.findBook(PENNY).getSequence()).isEqualTo(3);
        assertThat(client.findBook(PENNY).isStale()).isFalse();
    }

    private FeedClient startClient() {
        Endpoint endpoint = new Endpoint("relay", 1);
        server.getLoop().listen(endpoint, ConnectionOptions.INTERNAL, this);
        FeedOptions options = new FeedOptions(
                List.of(endpoint), new Credentials("feed-1", "password"), TRADING_DAY, new Conflation(10, 0));
        FeedClient client =
                new FeedClient(simulation.startProcess("subscriber").getLoop(), options, (book, changedSinceNs) -> {});
        client.subscribe(PENNY);
        client.subscribe(COSTLY);
        simulation.runUntil(() -> requests.size() == 2, Duration.ofSeconds(1));
        requests.clear();
        return client;
    }

    private void sendImage(long symbol, long sequence, int price, int flippedBits) {
        Book book = new Book(symbol);
        book.setLastEvent(sequence, 1);
        book.getBids().addLevel(price, MarketRules.MAX_QUANTITY, 1);
        PackedBookList books = new PackedBookList();
        books.appendEntry(books.encodeEntry(symbol, book), 0);
        DirectBuffer payload = books.takePayload();
        payload.byteArray()[payload.capacity() - 8] ^= (byte) flippedBits;
        server.execute(() -> connection.append(new UpdateTimeEncoder()).timeNs(probeTimeNs));
        server.execute(() -> connection.append(new PackedBooksEncoder(), payload, 0, payload.capacity()));
        simulation.runFor(Duration.ofMillis(10));
    }

    @Override
    public String findPassword(String username) {
        return "password";
    }

    @Override
    public ConnectionHandler accept(Connection accepted, String username) {
        connection = accepted;
        connection.append(new FeedStatusEncoder()).tradingDay(TRADING_DAY).ready(BooleanType.TRUE);
        return this;
    }

    @Override
    public void onFrame(Connection source, Frame frame) {
        if (frame.getType() == SubscribeBookDecoder.TEMPLATE_ID) {
            SubscribeBookDecoder request = frame.decode(new SubscribeBookDecoder());
            requests.add(Symbols.decode(request.symbol()) + " from " + request.minSequence());
        } else if (frame.getType() == BookAgeProbeDecoder.TEMPLATE_ID) {
            probeTimeNs = frame.decode(new BookAgeProbeDecoder()).timeNs();
        }
    }

    @Override
    public void onClose(Connection source, DisconnectReason reason, String message) {}
}
