package com.wakefield.wex.testsupport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;

/** The packets in flight in one direction of a connection. They arrive in order, and lost ones are retransmitted. */
final class PacketQueue {
    private static final long MIN_RETRANSMISSION_NS = MILLISECONDS.toNanos(5);
    private static final long MAX_RETRANSMISSION_NS = MILLISECONDS.toNanos(200);

    private record Packet(long arrivalNs, int sourcePowerLossCount, Runnable onArrival) {}

    private final Simulation simulation;
    private final SimulatedHost source;
    private final SimulatedHost target;
    private final SimulatedLink link;
    private final ArrayDeque<Packet> packets = new ArrayDeque<>();

    PacketQueue(Simulation simulation, SimulatedHost source, SimulatedHost target) {
        this.simulation = simulation;
        this.source = source;
        this.target = target;
        this.link = simulation.getNetwork().getLink(source.getName(), target.getName());
    }

    boolean isRefused() {
        return link.isRefusing();
    }

    /** Sends a packet, whose effect on the target host is {@code onArrival}. */
    void send(Runnable onArrival) {
        if (source.isPowered()) {
            SimulatedProcess sender = simulation.getCurrentProcess();
            long latencyNs =
                    link.drawLatencyNs(simulation.getRandom()) + (sender == null ? 0 : sender.getWriteDelayNs());
            packets.add(new Packet(simulation.getNowNs() + latencyNs, source.getPowerLossCount(), onArrival));
            if (packets.size() == 1) {
                simulation.schedule(latencyNs, this::deliverFirstPacket);
            }
        }
    }

    private void deliverFirstPacket() {
        long minDelayNs = 0;
        if (target.isPowered() && !link.drawLoss(simulation.getRandom())) {

            packets.element().onArrival().run();
            packets.remove();
        } else {
            // A host retransmits for a process that has ended, but not across a power loss.
            packets.removeIf(packet -> packet.sourcePowerLossCount() != source.getPowerLossCount());
            minDelayNs = simulation.getRandom().nextLong(MIN_RETRANSMISSION_NS, MAX_RETRANSMISSION_NS);
        }
        if (!packets.isEmpty()) {
            long delayNs = packets.element().arrivalNs() - simulation.getNowNs();
            simulation.schedule(Math.max(minDelayNs, delayNs), this::deliverFirstPacket);
        }
    }
}
