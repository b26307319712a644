package com.wakefield.wex.simulator.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.wakefield.wex.config.cluster.Service;
import com.wakefield.wex.protocol.codec.ResumeStreamEncoder;
import com.wakefield.wex.protocol.codec.SubscribeJournalEncoder;
import com.wakefield.wex.replication.ReplicaStoppedException;
import com.wakefield.wex.simulator.Member;
import com.wakefield.wex.simulator.Subscriber;
import com.wakefield.wex.simulator.cluster.ClusterNode;
import com.wakefield.wex.testsupport.Frames;
import com.wakefield.wex.testsupport.RawPeer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Sends each input on a new connection to one port of a running exchange. Its first byte holds flags. An exchange takes
 * many inputs, because starting and verifying it costs far more than one does.
 */
final class PortFuzzTarget implements FuzzTarget {
    /** The connection authenticates before it sends the input. */
    private static final int AUTHENTICATE_FLAG = 1;
    /** Each line of the input is sent as one WebSocket message, so that the fuzzer can change the length of JSON. */
    private static final int TEXT_LINES_FLAG = 2;
    /** Longer than a gateway holds an order. */
    private static final Duration CONNECTION_DURATION = Duration.ofMillis(8);

    private final Service service;
    private ProbedExchange probed;
    private boolean replicaStopped;
    private int inputCount;

    PortFuzzTarget(Service service) {
        this.service = service;
        startExchange();
    }

    @Override
    public List<byte[]> createSeeds() {
        byte[] messages = Frames.concatenate(Stream.concat(
                        Stream.concat(
                                SampleMessages.createStandbyMessages(service).stream(),
                                SampleMessages.createClientMessages(service).stream()),
                        SampleMessages.createOrdersWithAttributes(service).stream())
                .toList());
        List<byte[]> seeds = new ArrayList<>();
        seeds.add(FuzzTarget.createSeed(0, probed.encodeLogin(service)));
        seeds.add(FuzzTarget.createSeed(AUTHENTICATE_FLAG, messages));
        switch (service) {
            case ORDER ->
                seeds.add(FuzzTarget.createSeed(
                        AUTHENTICATE_FLAG, Frames.encode(new ResumeStreamEncoder(), resume -> resume.session(2))));
            case LINK ->
                seeds.add(FuzzTarget.createSeed(
                        AUTHENTICATE_FLAG,
                        Frames.encode(new SubscribeJournalEncoder(), subscribe -> subscribe.epoch(1))));
            case WEBSOCKET ->
                seeds.add(FuzzTarget.createSeed(
                        AUTHENTICATE_FLAG | TEXT_LINES_FLAG,
                        String.join("\n", SampleMessages.createJsonRequests()).getBytes(ISO_8859_1)));
            default -> {}
        }
        return seeds;
    }

    @Override
    public void runInput(byte[] input) {
        if (input.length == 0) {
            return;
        }
        byte[] bytes = Arrays.copyOfRange(input, 1, input.length);
        RawPeer peer = (input[0] & AUTHENTICATE_FLAG) != 0 ? probed.authenticate(service) : probed.openSocket(service);
        if ((input[0] & TEXT_LINES_FLAG) != 0 && service == Service.WEBSOCKET) {
            new String(bytes, ISO_8859_1)
                    .lines()
                    .map(SampleMessages::encodeWebSocketText)
                    .forEach(peer::send);
        } else {
            peer.send(bytes);
        }
        probed.simulation.tryRunUntil(peer::isClosed, CONNECTION_DURATION);
        peer.close();
        if (++inputCount == ProbedExchange.SPARE_SESSION_COUNT || replicaStopped) {
            close();
            startExchange();
        }
    }

    @Override
    public void close() {
        try (ProbedExchange finished = probed) {
            if (!isInternalPort()) {
                finished.exchange.verify();
            }
        }
    }

    private boolean isInternalPort() {
        return service == Service.LINK || service == Service.REPLICATION;
    }

    private void startExchange() {
        probed = new ProbedExchange();
        inputCount = 0;
        replicaStopped = false;
        if (isInternalPort()) {
            disableInvariantChecks();
        }
    }

    /**
     * A node trusts well-formed messages from a holder of the cluster secret. They can therefore break invariants and
     * make a replica stop on purpose. Any other exception in a node is still a finding.
     */
    private void disableInvariantChecks() {
        probed.exchange.getMembers().forEach(Member::crash);
        probed.exchange.getSubscribers().forEach(Subscriber::crash);
        for (ClusterNode node : probed.exchange.getCluster().getNodes()) {
            node.disableInvariantChecks();
            node.getProcess().setFailureHandler(failure -> {
                if (!(failure instanceof ReplicaStoppedException)) {
                    throw failure;
                }
                replicaStopped = true;
            });
        }
    }
}
