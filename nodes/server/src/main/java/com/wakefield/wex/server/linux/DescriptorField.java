package com.wakefield.wex.server.linux;

import java.io.FileDescriptor;
import java.nio.channels.Channel;
import org.agrona.UnsafeApi;

/** The private {@link FileDescriptor} field of a JDK class, which no public API exposes. */
final class DescriptorField {
    private final long fieldOffset;
    private final long numberOffset;

    DescriptorField(Class<?> ownerClass) throws NoSuchFieldException {
        fieldOffset = UnsafeApi.objectFieldOffset(ownerClass.getDeclaredField("fd"));
        numberOffset = UnsafeApi.objectFieldOffset(FileDescriptor.class.getDeclaredField("fd"));
    }

    /** {@code channel} must be an instance of the constructor's {@code ownerClass}. */
    int readNumber(Channel channel) {
        return UnsafeApi.getInt(UnsafeApi.getReference(channel, fieldOffset), numberOffset);
    }

    /** {@code owner} must be an instance of the constructor's {@code ownerClass}. */
    void writeNumber(Object owner, int number) {
        FileDescriptor descriptor = new FileDescriptor();
        UnsafeApi.putInt(descriptor, numberOffset, number);
        UnsafeApi.putReference(owner, fieldOffset, descriptor);
    }
}
