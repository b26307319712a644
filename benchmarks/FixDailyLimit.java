import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.fix.FixGatewayNode;
import com.wakefield.wex.fix.message.Fields;
import com.wakefield.wex.fix.message.MessageReader;
import com.wakefield.wex.fix.message.MessageWriter;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** The member of benchmarks/fix-daily-limit. Arguments: the wex command, the cluster directory, ID style and rate. */
public final class FixDailyLimit {
    private static final int BATCH_SIZE = 500;
    private static final FIXMessage ORDER = FIXMessage.fromString("55=ACME|54=1|38=100|40=2|44=10");
    /** The FIX gateway refuses this itself, which uses up a ClOrdID and writes less to disk than a trade. */
    private static final FIXMessage INVALID_ORDER = FIXMessage.fromString("55=ACME|54=1|38=0.5|40=2|44=10");

    private final String wex;
    private final String directory;
    private final Credentials credentials;
    private final MessageWriter writer = new MessageWriter();
    private final MessageReader reader = new MessageReader();
    private final ByteBuffer input = ByteBuffer.allocateDirect(1 << 20);
    private final ByteBuffer output = ByteBuffer.allocateDirect(1 << 20);
    private SocketChannel channel;
    private Fields lastReply;
    private long sentCount;
    private long receivedCount;

    private FixDailyLimit(String wex, String directory) {
        this.wex = wex;
        this.directory = directory;
        credentials = ClusterDirectory.load(Path.of(directory)).getAccounts(AccessProtocol.FIX).get(0).credentials();
    }

    public static void main(String[] arguments) throws IOException {
        FixDailyLimit member = new FixDailyLimit(arguments[0], arguments[1]);
        member.useAllClOrdIds(arguments[2].equals("random"), Integer.parseInt(arguments[3]));
        member.printMemory();
        member.failOver();
    }

    private void useAllClOrdIds(boolean isRandom, int rate) throws IOException {
        logOn(findFixGateway("primary"));
        append('D', "resting", ORDER);
        expectReply("150=0");
        SplittableRandom random = new SplittableRandom(1);
        long startNs = System.nanoTime();
        for (long count = 2; count <= FixGatewayNode.MAX_CL_ORD_ID_COUNT; count++) {
            append('D', isRandom ? Long.toHexString(random.nextLong()) : "order-" + count, INVALID_ORDER);
            if (count % BATCH_SIZE == 0) {
                expectReply("103=13");
                LockSupport.parkNanos(startNs + count * 1_000_000_000 / rate - System.nanoTime());
            }
        }
    }

    private void printMemory() throws IOException {
        URI metrics = URI.create("http://" + findFixGateway("primary").at("/endpoints/http").asText() + "/metrics");
        try (InputStream body = metrics.toURL().openStream()) {
            new String(body.readAllBytes())
                    .lines()
                    .filter(line -> line.startsWith("wex_fix_state_bytes"))
                    .forEach(System.out::println);
        }
    }

    private void failOver() throws IOException {
        JsonNode backup = findFixGateway("backup");
        ProcessHandle.of(findFixGateway("primary").get("pid").asLong()).orElseThrow().destroyForcibly();
        long startNs = System.nanoTime();
        channel.read(input);
        logOn(backup);
        append('F', "cancel", FIXMessage.fromString("41=resting"));
        expectReply("150=4");
        System.out.println("kill_to_canceled_ms " + (System.nanoTime() - startNs) / 1_000_000);
        append('D', "resting", ORDER);
        expectReply("5002=101");
        append('D', "past the limit", ORDER);
        expectReply("5002=104");
    }

    private JsonNode findFixGateway(String role) throws IOException {
        Process status = new ProcessBuilder(wex, "cluster", "status", "--json", "--dir", directory).start();
        return new ObjectMapper().readTree(status.getInputStream()).get("nodes").valueStream()
                .filter(node -> node.path("shard_role").asText().equals(role))
                .findFirst()
                .orElseThrow();
    }

    private void logOn(JsonNode node) throws IOException {
        Endpoint endpoint = Endpoint.parse(node.at("/endpoints/fix").asText());
        channel = SocketChannel.open(new InetSocketAddress(endpoint.host(), endpoint.port()));
        append('A', null, FIXMessage.fromString("98=0|108=0|554=" + credentials.password()));
        expectReply("35=A");
    }

    private void append(char msgType, String clOrdId, FIXMessage body) {
        long nowNs = System.currentTimeMillis() * 1_000_000;
        writer.startMessage(msgType, credentials.username(), MessageWriter.EXCHANGE_COMP_ID, ++sentCount, nowNs);
        if (clOrdId != null) {
            writer.addString(FIX44Tags.ClOrdID, clOrdId);
        }
        for (int index = 0; index < body.getFieldCount(); index++) {
            writer.addString(body.tagAt(index), body.valueAt(index));
        }
        output.put(writer.finishMessage());
    }

    /** Sends the appended messages and reads one reply to each. The last must have {@code expectedField}. */
    private void expectReply(String expectedField) throws IOException {
        channel.write(output.flip());
        output.clear();
        while (receivedCount < sentCount) {
            if (channel.read(input) < 0) {
                throw new IOException("the FIX gateway closed the connection");
            }
            reader.read(input.flip(), this::onMessage);
            input.compact();
        }
        if (!("|" + lastReply).contains("|" + expectedField + "|")) {
            throw new IllegalStateException("expected " + expectedField + " in " + lastReply);
        }
    }

    private void onMessage(Fields message) {
        lastReply = message;
        if (message.getInteger(FIX44Tags.MsgSeqNum, 1, Long.MAX_VALUE) != ++receivedCount) {
            throw new IllegalStateException("expected MsgSeqNum " + receivedCount + " in " + message);
        }
    }
}
