package com.wakefield.wex.transport.datagram;

import com.wakefield.wex.transport.Agent;
import com.wakefield.wex.transport.Worker;
import java.net.SocketAddress;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Authenticates and sends the datagrams of one socket on a thread of its own, in order. That is about half of a relay's
 * work. While the thread is behind, {@link #send} blocks, so that the event loop conflates instead of queueing.
 */
public final class DatagramSender implements Agent {
    private static final int BATCH_CAPACITY = 64;

    /** About 15 ms of a thread's work, which covers the usual loss of a virtual CPU. */
    private static final int BATCH_COUNT = 32;

    /** The event loop sends a smaller batch itself if the thread is idle, which saves the wake-up. */
    private static final int MIN_HANDED_OFF_COUNT = 32;

    private final DatagramSocket socket;
    private final Worker worker;

    /** Used by the worker, or by the event loop while the worker has no batch. */
    private final DatagramBuffer output = new DatagramBuffer();

    /** A stack, so that the batches in use stay in the CPU caches. */
    private final BlockingDeque<Batch> freeBatches = new LinkedBlockingDeque<>();

    private int allocatedBatchCount = 1;
    private Batch batch = new Batch();

    public DatagramSender(DatagramSocket socket, Worker worker) {
        this.socket = socket;
        this.worker = worker;
    }

    /** Queues a copy of the frames of {@code datagram}, until {@link #doWork} at the latest. */
    public void send(DatagramBuffer datagram, SocketAddress target, DatagramKey key) {
        batch.addDatagram(datagram, target, key);
        if (batch.count == BATCH_CAPACITY) {
            handOffBatch();
        }
    }

    @Override
    public int doWork(long nowNs) {
        if (batch.count == 0) {
            return 0;
        }
        if (batch.count < MIN_HANDED_OFF_COUNT && freeBatches.size() == allocatedBatchCount - 1) {
            batch.sendDatagrams();
        } else {
            handOffBatch();
        }
        return 0;
    }

    private void handOffBatch() {
        worker.execute(batch);
        if (freeBatches.isEmpty() && allocatedBatchCount < BATCH_COUNT) {
            allocatedBatchCount++;
            batch = new Batch();
            return;
        }
        try {
            batch = freeBatches.takeFirst();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for the datagram sender", e);
        }
    }

    private final class Batch implements Runnable {
        private final UnsafeBuffer frames = new UnsafeBuffer(new byte[BATCH_CAPACITY * DatagramBuffer.MAX_LENGTH]);
        private final int[] offsets = new int[BATCH_CAPACITY + 1];
        private final SocketAddress[] targets = new SocketAddress[BATCH_CAPACITY];
        private final DatagramKey[] keys = new DatagramKey[BATCH_CAPACITY];
        private int count;

        @SuppressWarnings("UnusedVariable") // Storing the sum stops the JIT compiler from removing the loads.
        private int loadedSum;

        @Override
        public void run() {
            try {
                sendDatagrams();
            } finally {
                freeBatches.addFirst(this);
            }
        }

        private void addDatagram(DatagramBuffer datagram, SocketAddress target, DatagramKey key) {
            offsets[count + 1] = offsets[count] + datagram.copyFramesTo(frames, offsets[count]);
            targets[count] = target;
            keys[count++] = key;
        }

        private void sendDatagrams() {
            int datagramCount = count;
            count = 0;
            // The cache misses of the sessions' addresses and keys overlap here, which they cannot between system
            // calls.
            for (int index = 0; index < datagramCount; index++) {
                loadedSum += targets[index].hashCode() + (keys[index].load() ? 1 : 0);
            }
            for (int index = 0; index < datagramCount; index++) {
                output.clear();
                output.appendFrames(frames, offsets[index], offsets[index + 1] - offsets[index]);
                output.send(socket, targets[index], keys[index]);
            }
        }
    }
}
