package com.wakefield.wex.server.linux;

import com.wakefield.wex.transport.system.SendQueueReader;
import java.nio.channels.SocketChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the length of a send queue through the C library. */
public final class LinuxSendQueueReader implements SendQueueReader {
    private static final Logger LOG = LoggerFactory.getLogger(LinuxSendQueueReader.class);
    private static final long SIOCOUTQ = 0x5411;

    private final CLibrary library;
    private final DescriptorField descriptorField;

    private LinuxSendQueueReader() throws ReflectiveOperationException {
        library = CLibrary.loadLibrary();
        descriptorField = new DescriptorField(Class.forName("sun.nio.ch.SocketChannelImpl"));
    }

    public static SendQueueReader loadReader() {
        try {
            return new LinuxSendQueueReader();
        } catch (LinkageError | ReflectiveOperationException e) {
            LOG.warn("cannot read the sockets' send queues, so next-day does not wait for them: {}", e.toString());
            return PORTABLE;
        }
    }

    @Override
    public int readUnacknowledgedBytes(SocketChannel channel) {
        int[] length = new int[1];
        // This fails only for a closed or listening socket, and then leaves the length at 0.
        library.ioctl(descriptorField.readNumber(channel), SIOCOUTQ, length);
        return length[0];
    }
}
