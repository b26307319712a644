package com.wakefield.wex.simulator.fuzz;

import static com.wakefield.wex.simulator.cluster.SimulatedCluster.TRADING_DAY;
import static com.wakefield.wex.testsupport.Frames.encode;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.wakefield.wex.client.feed.Book;
import com.wakefield.wex.client.feed.PackedBookList;
import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Symbols;
import com.wakefield.wex.protocol.attribute.Attributes;
import com.wakefield.wex.protocol.attribute.Capacity;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.AppendAckEncoder;
import com.wakefield.wex.protocol.codec.AppendEncoder;
import com.wakefield.wex.protocol.codec.BookAgeProbeEncoder;
import com.wakefield.wex.protocol.codec.BookConfirmationEncoder;
import com.wakefield.wex.protocol.codec.BooleanType;
import com.wakefield.wex.protocol.codec.DatagramOfferEncoder;
import com.wakefield.wex.protocol.codec.DatagramsStartedEncoder;
import com.wakefield.wex.protocol.codec.DirectoryEntryEncoder;
import com.wakefield.wex.protocol.codec.DirectoryRequestEncoder;
import com.wakefield.wex.protocol.codec.FeedPingEncoder;
import com.wakefield.wex.protocol.codec.FeedPongEncoder;
import com.wakefield.wex.protocol.codec.FeedStatusEncoder;
import com.wakefield.wex.protocol.codec.FollowRequestEncoder;
import com.wakefield.wex.protocol.codec.FollowResponseEncoder;
import com.wakefield.wex.protocol.codec.FollowResult;
import com.wakefield.wex.protocol.codec.GatewayFailureEncoder;
import com.wakefield.wex.protocol.codec.LogKind;
import com.wakefield.wex.protocol.codec.LoginAcceptedEncoder;
import com.wakefield.wex.protocol.codec.LoginInputEncoder;
import com.wakefield.wex.protocol.codec.LoginRejectReason;
import com.wakefield.wex.protocol.codec.LoginRejectedEncoder;
import com.wakefield.wex.protocol.codec.MoveSessionEncoder;
import com.wakefield.wex.protocol.codec.OpenDatagramsEncoder;
import com.wakefield.wex.protocol.codec.OpenFeedEncoder;
import com.wakefield.wex.protocol.codec.OpenLinkEncoder;
import com.wakefield.wex.protocol.codec.OpenOrderEncoder;
import com.wakefield.wex.protocol.codec.OpenOrdersPageEncoder;
import com.wakefield.wex.protocol.codec.OpenOrdersQueryEncoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.OrderRequestEncoder;
import com.wakefield.wex.protocol.codec.PackedBooksEncoder;
import com.wakefield.wex.protocol.codec.PeerStatusEncoder;
import com.wakefield.wex.protocol.codec.RegisterSessionEncoder;
import com.wakefield.wex.protocol.codec.RepairRequestEncoder;
import com.wakefield.wex.protocol.codec.RepairResponseEncoder;
import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.protocol.codec.ReportEncoder;
import com.wakefield.wex.protocol.codec.ReportType;
import com.wakefield.wex.protocol.codec.RequestEncoder;
import com.wakefield.wex.protocol.codec.ReturnRequestEncoder;
import com.wakefield.wex.protocol.codec.SegmentChunkEncoder;
import com.wakefield.wex.protocol.codec.SegmentRequestEncoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.SiteTokenEncoder;
import com.wakefield.wex.protocol.codec.SnapshotChunkEncoder;
import com.wakefield.wex.protocol.codec.SnapshotRequestEncoder;
import com.wakefield.wex.protocol.codec.StandbyEncoder;
import com.wakefield.wex.protocol.codec.StartDatagramsEncoder;
import com.wakefield.wex.protocol.codec.StartLiveReportsEncoder;
import com.wakefield.wex.protocol.codec.StreamOpenedEncoder;
import com.wakefield.wex.protocol.codec.SubscribeBookEncoder;
import com.wakefield.wex.protocol.codec.SubscribeRejectedEncoder;
import com.wakefield.wex.protocol.codec.SubscribeReportsEncoder;
import com.wakefield.wex.protocol.codec.UnsubscribeBookEncoder;
import com.wakefield.wex.protocol.codec.UnsubscribeReportsEncoder;
import com.wakefield.wex.protocol.codec.UpdateTimeEncoder;
import com.wakefield.wex.protocol.codec.VotePhase;
import com.wakefield.wex.protocol.codec.VoteRequestEncoder;
import com.wakefield.wex.protocol.codec.VoteResponseEncoder;
import com.wakefield.wex.simulator.RequestGenerator;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.transport.Credentials;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;

/** Well-formed messages of each protocol, in a valid order. Tests and the fuzzer derive malformed input from them. */
final class SampleMessages {
    static final long SYMBOL = Symbols.encode("ACME");

    private static final Attributes ORDER_ATTRIBUTES = Attributes.NONE
            .withShortSale(ShortSale.SHORT)
            .withCapacity(Capacity.AGENCY)
            .withAccount("A1")
            .withTag("T");

    private SampleMessages() {}

    /** Returns what a client of {@code service} may send after it has authenticated. */
    static List<byte[]> createClientMessages(Service service) {
        return switch (service) {
            case ORDER -> createMemberMessages();
            case FEED -> createSubscriberMessages();
            case LINK -> createLinkMessages();
            case REPLICATION -> createReplicationMessages();
            case ITCH, GLIMPSE -> List.of(encodeSoupPacket("R"), encodeSoupPacket("+debug"), encodeSoupPacket("O"));
            case WEBSOCKET ->
                createJsonRequests().stream()
                        .map(SampleMessages::encodeWebSocketText)
                        .toList();
            default -> throw new IllegalArgumentException("the simulator has no " + service + " port");
        };
    }

    /** Returns orders with attributes that may follow {@link #createClientMessages}. */
    static List<byte[]> createOrdersWithAttributes(Service service) {
        byte[] payload = ORDER_ATTRIBUTES.toByteArray();
        return switch (service) {
            case ORDER ->
                List.of(encode(new OrderRequestEncoder(), message -> encodeShortSale(message.request()), payload));
            case LINK ->
                List.of(encode(
                        new OrderInputEncoder(),
                        input -> encodeShortSale(input.session(2).loginNumber(1).request()),
                        payload));
            default -> List.of();
        };
    }

    /** Returns what a client of {@code service} may send before {@link #createClientMessages}. */
    static List<byte[]> createStandbyMessages(Service service) {
        return service == Service.ORDER
                ? List.of(
                        encode(new StandbyEncoder(), standby -> {}),
                        encode(
                                new ReturnRequestEncoder(),
                                request -> {},
                                "gateway:7000".getBytes(StandardCharsets.UTF_8)),
                        encode(new SiteTokenEncoder(), token -> {}, new byte[40]),
                        encode(
                                new GatewayFailureEncoder(),
                                failure -> {},
                                "gateway:7000".getBytes(StandardCharsets.UTF_8)))
                : List.of();
    }

    static List<String> createJsonRequests() {
        return """
                {"type":"subscribe","symbols":["ACME","NONE"],"min_sequences":{"ACME":1}}
                {"type":"probe","time_ms":1234.5}
                {"type":"directory","after":"A"}
                {"type":"unsubscribe","symbols":"all"}
                """.lines().toList();
    }

    static List<byte[]> createGatewayMessages() {
        return List.of(
                encode(new StreamOpenedEncoder(), stream -> stream.session(1).nextReportSequence(1)),
                encode(
                        new LoginAcceptedEncoder(),
                        accepted -> accepted.session(1).partitionCount(1)),
                encode(
                        new ReportEncoder(),
                        report -> report.reportType(ReportType.ACCEPTED)
                                .session(1)
                                .reportSequence(1)
                                .requestId(1)
                                .orderId(1),
                        ORDER_ATTRIBUTES.toByteArray()),
                encode(
                        new ReportEncoder(),
                        report ->
                                report.reportType(ReportType.BUSY).requestId(2).orderId(1)),
                encode(
                        new OpenOrdersPageEncoder(),
                        page -> page.queryId(1),
                        encode(new OpenOrderEncoder(), order -> order.firstOrderId(1))),
                encode(new MoveSessionEncoder(), move -> {}, "gateway:7000".getBytes(StandardCharsets.UTF_8)),
                encode(
                        new LoginRejectedEncoder(),
                        rejected -> rejected.reason(LoginRejectReason.STALE_LOGIN_NUMBER)
                                .loginNumber(5)));
    }

    static List<byte[]> createRelayMessages() {
        Book book = new Book(SYMBOL);
        book.setLastEvent(1, 1);
        book.getBids().addLevel(RequestGenerator.MID_PRICE, 100, 1);
        PackedBookList books = new PackedBookList();
        books.appendEntry(books.encodeEntry(SYMBOL, book), 0);
        DirectBuffer payload = books.takePayload();
        return List.of(
                encode(
                        new FeedStatusEncoder(),
                        status -> status.tradingDay(TRADING_DAY).ready(BooleanType.TRUE)),
                encode(new PackedBooksEncoder(), update -> {}, Arrays.copyOf(payload.byteArray(), payload.capacity())),
                encode(new FeedPingEncoder(), ping -> ping.position(1)),
                encode(new UpdateTimeEncoder(), time -> time.timeNs(1)),
                encode(new BookConfirmationEncoder(), confirmation -> confirmation.timeNs(1)),
                encode(new DirectoryEntryEncoder(), entry -> entry.symbol(SYMBOL)),
                encode(new DatagramOfferEncoder(), offer -> offer.sessionId(1)),
                encode(new DatagramsStartedEncoder(), started -> {}),
                encode(new SubscribeRejectedEncoder(), rejected -> rejected.symbol(SYMBOL)));
    }

    static byte[] encodeSoupLogin(Credentials credentials) {
        return encodeSoupPacket(
                "L%-6s%-10s%10s%20s".formatted(credentials.username(), credentials.password(), "", "1"));
    }

    static byte[] encodeWebSocketUpgrade() {
        return """
                GET /feed HTTP/1.1\r
                Host: relay\r
                Upgrade: websocket\r
                Connection: Upgrade\r
                Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
                Sec-WebSocket-Version: 13\r
                \r
                """.getBytes(ISO_8859_1);
    }

    static byte[] encodeWebSocketLogin(Credentials credentials) {
        String login = "{\"type\":\"login\",\"username\":\"%s\",\"password\":\"%s\",\"interval_ms\":0}"
                .formatted(credentials.username(), credentials.password());
        return encodeWebSocketText(login);
    }

    /** Returns a final text frame with a masking key of 0. Each character of {@code text} stands for one byte. */
    static byte[] encodeWebSocketText(String text) {
        String length = text.length() < 126 ? Character.toString(0x80 | text.length()) : "\u00fe" + encodeLength(text);
        return ("\u0081" + length + "\0\0\0\0" + text).getBytes(ISO_8859_1);
    }

    private static byte[] encodeSoupPacket(String typeAndPayload) {
        return (encodeLength(typeAndPayload) + typeAndPayload).getBytes(ISO_8859_1);
    }

    private static String encodeLength(String text) {
        return Character.toString(text.length() >> Byte.SIZE) + Character.toString(text.length() & 0xff);
    }

    private static List<byte[]> createMemberMessages() {
        return List.of(
                Frames.encodeLogin(TRADING_DAY, 1),
                encode(new OpenOrdersQueryEncoder(), query -> query.queryId(1)),
                Frames.encodeRequest(Action.ENTER, 1, 0, SYMBOL),
                Frames.encodeRequest(Action.REPLACE, 2, 1, SYMBOL),
                Frames.encodeRequest(Action.CANCEL, 3, 1, SYMBOL),
                Frames.encodeRequest(Action.MASS_CANCEL, 4, 0, Symbols.ALL));
    }

    private static void encodeShortSale(RequestEncoder request) {
        request.action(Action.ENTER)
                .requestId(5)
                .orderId(5)
                .symbol(SYMBOL)
                .side(Side.SELL)
                .quantity(1)
                .price(RequestGenerator.MID_PRICE);
    }

    private static List<byte[]> createSubscriberMessages() {
        return List.of(
                Frame.encodeForVersion(new OpenFeedEncoder(), 0, open -> open.depth((short) Book.MAX_DEPTH))
                        .byteArray(),
                encode(new SubscribeBookEncoder(), subscribe -> subscribe.symbol(SYMBOL)),
                encode(new FeedPongEncoder(), pong -> pong.position(1)),
                encode(new DirectoryRequestEncoder(), request -> request.afterSymbol(SYMBOL)),
                encode(new BookAgeProbeEncoder(), probe -> probe.timeNs(1)),
                encode(new UnsubscribeBookEncoder(), unsubscribe -> unsubscribe.symbol(Symbols.ALL)),
                encode(new OpenDatagramsEncoder(), open -> {}),
                encode(new OpenDatagramsEncoder(), open -> {}),
                encode(new StartDatagramsEncoder(), start -> start.token(1)));
    }

    private static List<byte[]> createLinkMessages() {
        return List.of(
                encode(new OpenLinkEncoder(), open -> open.linkId(1).epoch(1).nextLinkSequence(1)),
                encode(
                        new SubscribeReportsEncoder(),
                        subscribe -> subscribe.session(2).nextReportSequence(1)),
                encode(
                        new LoginInputEncoder(),
                        login -> login.session(2).loginNumber(1).loginToken(1)),
                encode(
                        new OrderInputEncoder(),
                        input -> input.session(2)
                                .loginNumber(1)
                                .request()
                                .action(Action.CANCEL)
                                .symbol(SYMBOL)),
                encode(new RegisterSessionEncoder(), register -> register.session(1)),
                encode(new OpenOrdersQueryEncoder(), query -> query.session(1).cursorOrderId(1)),
                encode(new StartLiveReportsEncoder(), start -> start.position(1).startNumber(1)),
                encode(new UnsubscribeReportsEncoder(), unsubscribe -> unsubscribe.session(2)));
    }

    private static List<byte[]> createReplicationMessages() {
        return List.of(
                encode(
                        new PeerStatusEncoder(),
                        status -> status.epoch(1).role(ReplicaRole.RECOVERING).putGenerations(1, 1, 1)),
                encode(new VoteRequestEncoder(), request -> request.epoch(2).phase(VotePhase.PRE_VOTE)),
                encode(new VoteResponseEncoder(), response -> response.epoch(1).phase(VotePhase.PRE_VOTE)),
                encode(new FollowRequestEncoder(), request -> request.epoch(1)),
                encode(
                        new FollowResponseEncoder(),
                        response -> response.epoch(2).result(FollowResult.ACCEPTED)),
                encode(new AppendEncoder(), append -> append.epoch(2)),
                encode(new AppendAckEncoder(), ack -> ack.epoch(1)),
                encode(new SnapshotRequestEncoder(), request -> request.position(1)),
                encode(new SnapshotChunkEncoder(), chunk -> chunk.position(1)),
                encode(
                        new RepairRequestEncoder(),
                        request -> request.log(LogKind.JOURNAL).limitPosition(1000)),
                encode(new SegmentRequestEncoder(), request -> request.log(LogKind.JOURNAL)),
                encode(new SegmentChunkEncoder(), chunk -> chunk.log(LogKind.OUTPUT)),
                encode(new RepairResponseEncoder(), response -> response.log(LogKind.OUTPUT)));
    }
}
