package com.wakefield.wex.protocol;

/** The bits of a login's {@code loginFlags}, with which a tool can use a session that a member's program owns. */
public final class LoginFlags {
    public static final int NONE = 0;

    /** The login is rejected, without effect, while another client is connected to the session. */
    public static final int REJECT_IF_IN_USE = 1;

    /** The grace period of the session's previous login stays in force, if there was a previous login. */
    public static final int KEEP_CANCEL_ON_DISCONNECT = 2;

    /**
     * No other client resumes from this client's reports, so after a cold start the member's own position is still
     * checked. A gateway sets it for a login that neither names a position nor replays the day.
     */
    public static final int SKIP_REPORTS = 4;

    /**
     * Only in the journal: the login was accepted and has closed. It has no effect while another client is connected.
     */
    public static final int CLOSED = 64;

    /** Only in the journal: the gateway has forwarded the login before it could check its resume position. */
    public static final int UNCHECKED_POSITION = 128;

    private static final int ALL = REJECT_IF_IN_USE | KEEP_CANCEL_ON_DISCONNECT | SKIP_REPORTS;

    private LoginFlags() {}

    public static boolean isValid(int flags) {
        return (flags & ~ALL) == 0;
    }

    public static boolean rejectsIfInUse(int flags) {
        return (flags & REJECT_IF_IN_USE) != 0;
    }

    public static boolean skipsReports(int flags) {
        return (flags & SKIP_REPORTS) != 0;
    }

    public static boolean isClosed(int flags) {
        return (flags & CLOSED) != 0;
    }

    public static boolean hasUncheckedPosition(int flags) {
        return (flags & UNCHECKED_POSITION) != 0;
    }

    public static boolean keepsCancelOnDisconnect(int flags) {
        return (flags & KEEP_CANCEL_ON_DISCONNECT) != 0;
    }
}
