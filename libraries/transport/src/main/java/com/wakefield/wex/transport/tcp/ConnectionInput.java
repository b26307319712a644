package com.wakefield.wex.transport.tcp;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.transport.Connection;
import com.wakefield.wex.transport.EventLoop;
import com.wakefield.wex.transport.Socket;
import com.wakefield.wex.transport.timing.ArrivalEstimator;
import java.io.IOException;
import java.util.function.Consumer;

/** The receiving half of a connection: reads its socket within a quota, and bounds when the input arrived. */
public final class ConnectionInput {
    private static final int QUOTA_READ_LENGTH = 4 * 1024;

    private static final int MAX_DRAIN_READ_COUNT = 8;

    private final EventLoop loop;
    private final Socket socket;
    private final FrameReader frameReader;
    private final Connection connection;
    private final Consumer<Frame> frameHandler;
    private final FrameReader.PartialFrame partialFrame = new FrameReader.PartialFrame();
    private final ArrivalEstimator arrivalEstimator;
    private int maxFrameLength;
    private boolean enabled = true;
    private boolean hasQuota;
    private int maxReadCount = 1;
    private boolean hasFilledBuffer;
    private long readStartNs;
    private int stepLength;

    public ConnectionInput(
            EventLoop loop,
            Socket socket,
            FrameReader frameReader,
            Connection connection,
            Consumer<Frame> frameHandler) {
        this.loop = loop;
        this.socket = socket;
        this.frameReader = frameReader;
        this.connection = connection;
        this.frameHandler = frameHandler;
        this.arrivalEstimator = new ArrivalEstimator(loop);
    }

    public void setMaxFrameLength(int length) {
        maxFrameLength = length;
    }

    public void enableQuota() {
        hasQuota = true;
    }

    public void enableDraining() {
        maxReadCount = MAX_DRAIN_READ_COUNT;
    }

    public boolean isEnabled() {
        return enabled;
    }

    /** Call this when the loop starts or stops polling the socket. */
    public void setEnabled(boolean enabled) {
        this.enabled = enabled;
        if (enabled) {
            arrivalEstimator.onReadEnabled(socket);
        } else {
            arrivalEstimator.onReadDisabled();
        }
    }

    public long getArrivalNs() {
        return arrivalEstimator.getArrivalNs();
    }

    public long getQueueStartNs() {
        return arrivalEstimator.getQueueStartNs();
    }

    public long getReadStartNs() {
        return readStartNs;
    }

    /** Reads the socket, and passes each complete frame to the handler. */
    public void readFrames() throws IOException {
        long startNs = loop.refreshTime();
        int readCount = 0;
        do {
            frameReader.readFrames(socket, partialFrame, this);
        } while (hasFilledBuffer && enabled && connection.isOpen() && mayReadAgain(++readCount, startNs));
        if (enabled && connection.isOpen()) {
            arrivalEstimator.onReadEnd(socket);
        }
    }

    private boolean mayReadAgain(int readCount, long startNs) {
        long nowNs = loop.refreshTime();
        if (!hasQuota) {
            return readCount < maxReadCount;
        }
        boolean isWithinSlice = nowNs - startNs < frameReader.getBudget().getSliceNs();
        if (!isWithinSlice) {
            frameReader.getBudget().onBacklog();
        }
        return isWithinSlice;
    }

    Connection getConnection() {
        return connection;
    }

    int getMaxFrameLength() {
        return maxFrameLength;
    }

    int getMaxReadLength() {
        return hasQuota ? QUOTA_READ_LENGTH : maxFrameLength;
    }

    void onRead(int length, boolean filledBuffer) {
        readStartNs = loop.getNowNs();
        stepLength = 0;
        hasFilledBuffer = filledBuffer;
        arrivalEstimator.onRead(length, filledBuffer);
        loop.getNetwork().onInputRead();
    }

    void dispatchFrame(Frame frame) {
        stepLength += frame.getLength();
        if (stepLength > Connection.STEP_LENGTH) {
            stepLength = 0;
            loop.refreshTime();
        }
        frameHandler.accept(frame);
    }
}
