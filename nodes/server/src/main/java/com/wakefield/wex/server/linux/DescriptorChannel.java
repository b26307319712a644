package com.wakefield.wex.server.linux;

import com.sun.jna.Memory;
import com.sun.jna.Native;
import java.util.OptionalInt;

/** One end of a Unix socket whose messages each pass one file descriptor. The layouts are those of 64-bit Linux. */
final class DescriptorChannel {
    private static final int SOL_SOCKET = 1;
    private static final int SCM_RIGHTS = 1;
    private static final int MSG_DONTWAIT = 0x40;
    private static final int MSG_NOSIGNAL = 0x4000;
    private static final short POLLIN = 1;
    private static final int EINTR = 4;

    // One block has a msghdr, then its iovec, its cmsghdr with the descriptor, a pollfd, and one byte of data.
    private static final int MSG_IOV_OFFSET = 16;
    private static final int MSG_CONTROL_OFFSET = 32;
    private static final int IOVEC_OFFSET = 56;
    private static final int CMSGHDR_OFFSET = 72;
    private static final int DESCRIPTOR_OFFSET = 88;
    private static final int POLLFD_OFFSET = 96;
    private static final int DATA_OFFSET = 104;

    private final CLibrary library;
    private final int socket;
    private final Memory block = new Memory(DATA_OFFSET + 1);

    DescriptorChannel(CLibrary library, int socket) {
        this.library = library;
        this.socket = socket;
        block.clear();
        setPointerAndLength(MSG_IOV_OFFSET, IOVEC_OFFSET, 1);
        setPointerAndLength(IOVEC_OFFSET, DATA_OFFSET, 1);
        block.setInt(POLLFD_OFFSET, socket);
        block.setShort(POLLFD_OFFSET + Integer.BYTES, POLLIN);
    }

    /** Never blocks. Returns false if the other process has ended or does not read. */
    boolean trySend(int descriptor) {
        prepareMessage(descriptor);
        return library.sendmsg(socket, block, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
    }

    /** Returns false if neither a message nor the end of the stream arrives within {@code timeoutMs}. */
    boolean waitForInput(int timeoutMs) {
        int result;
        do {
            result = library.poll(block.share(POLLFD_OFFSET), 1, timeoutMs);
        } while (isInterrupted(result));
        return result != 0;
    }

    /** Blocks for the next descriptor, which the caller must close. Returns nothing at the end of the stream. */
    OptionalInt receiveDescriptor() {
        prepareMessage(-1);
        long result;
        do {
            result = library.recvmsg(socket, block, 0);
        } while (isInterrupted(result));
        return result > 0 ? OptionalInt.of(block.getInt(DESCRIPTOR_OFFSET)) : OptionalInt.empty();
    }

    void close() {
        library.close(socket);
    }

    private static boolean isInterrupted(long result) {
        return result < 0 && Native.getLastError() == EINTR;
    }

    private void prepareMessage(int descriptor) {
        setPointerAndLength(MSG_CONTROL_OFFSET, CMSGHDR_OFFSET, POLLFD_OFFSET - CMSGHDR_OFFSET);
        block.setLong(CMSGHDR_OFFSET, DESCRIPTOR_OFFSET + Integer.BYTES - CMSGHDR_OFFSET);
        block.setInt(CMSGHDR_OFFSET + Long.BYTES, SOL_SOCKET);
        block.setInt(CMSGHDR_OFFSET + Long.BYTES + Integer.BYTES, SCM_RIGHTS);
        block.setInt(DESCRIPTOR_OFFSET, descriptor);
    }

    private void setPointerAndLength(int offset, int targetOffset, long length) {
        block.setPointer(offset, block.share(targetOffset));
        block.setLong((long) offset + Long.BYTES, length);
    }
}
