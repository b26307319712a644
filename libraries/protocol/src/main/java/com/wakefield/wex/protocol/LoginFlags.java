package com.wakefield.wex.protocol;

/** The bits of a login's {@code loginFlags}, with which a tool can use a session that a member's program owns. */
public final class LoginFlags {
    public static final int NONE = 0;

    /** The login is rejected, without effect, while another client is connected to the session. */
    public static final int REJECT_IF_IN_USE = 1;

    /** The grace period of the session's previous login stays in force, if there was a previous login. */
    public static final int KEEP_CANCEL_ON_DISCONNECT = 2;

    private static final int ALL = REJECT_IF_IN_USE | KEEP_CANCEL_ON_DISCONNECT;

    private LoginFlags() {}

    public static boolean isValid(int flags) {
        return (flags & ~ALL) == 0;
    }

    public static boolean rejectsIfInUse(int flags) {
        return (flags & REJECT_IF_IN_USE) != 0;
    }

    public static boolean keepsCancelOnDisconnect(int flags) {
        return (flags & KEEP_CANCEL_ON_DISCONNECT) != 0;
    }
}
