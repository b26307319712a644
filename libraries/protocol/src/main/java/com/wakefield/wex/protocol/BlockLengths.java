package com.wakefield.wex.protocol;

import java.lang.reflect.Method;
import java.util.Arrays;
import org.agrona.sbe.MessageFlyweight;

/**
 * The block length of each message in each schema version. A frame header has no room for it, so it is derived from the
 * field offsets that SBE generates.
 */
final class BlockLengths {
    private static final String SINCE_VERSION_SUFFIX = "SinceVersion";

    private static final ClassValue<int[]> LENGTHS_BY_VERSION = new ClassValue<>() {
        @Override
        protected int[] computeValue(Class<?> codecClass) {
            try {
                return computeLengths(codecClass);
            } catch (ReflectiveOperationException e) {
                throw new IllegalArgumentException(codecClass + " is not a generated SBE message", e);
            }
        }
    };

    private BlockLengths() {}

    /** Returns the block lengths of {@code codec}, indexed by version. The caller must not modify them. */
    static int[] getLengths(MessageFlyweight codec) {
        return LENGTHS_BY_VERSION.get(codec.getClass());
    }

    /** In each version, the block ends where the first field of a later version starts. */
    private static int[] computeLengths(Class<?> codecClass) throws ReflectiveOperationException {
        int[] lengths = new int[ProtocolVersion.CURRENT + 1];
        Arrays.fill(lengths, codecClass.getField("BLOCK_LENGTH").getInt(null));
        for (Method method : codecClass.getMethods()) {
            if (method.getName().endsWith(SINCE_VERSION_SUFFIX)) {
                String offsetMethodName = method.getName().replace(SINCE_VERSION_SUFFIX, "EncodingOffset");
                int fieldOffset = (int) codecClass.getMethod(offsetMethodName).invoke(null);
                for (int version = (int) method.invoke(null) - 1; version >= 0; version--) {
                    lengths[version] = Math.min(lengths[version], fieldOffset);
                }
            }
        }
        return lengths;
    }
}
