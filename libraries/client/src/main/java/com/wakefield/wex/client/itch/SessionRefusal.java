package com.wakefield.wex.client.itch;

/**
 * The causes for which a publisher is certain that it cannot continue a session. Reject code {@code S} also stands for
 * temporary causes, so these are in the debug packet that follows it, before the name of the current session.
 */
public enum SessionRefusal {
    /**
     * The requested session is of the current or a stored day, and the reader's messages are not known to have
     * survived.
     */
    REPLACED("the current session is "),
    /** This says nothing about the reader's messages. */
    OTHER_DAY("the session is of another day or partition, and not stored here; this day's is "),
    /** The reader's messages are void, and no session of their day replaces them. */
    LOST_DAY("a restore or promotion has lost the session's day; this day's is ");

    private final String prefix;

    SessionRefusal(String prefix) {
        this.prefix = prefix;
    }

    public String formatCause(String currentSession) {
        return prefix + currentSession;
    }

    public boolean matches(String cause) {
        return cause.startsWith(prefix);
    }

    /** Returns whether {@code cause} says that the publisher has no session of the requested day. */
    public static boolean namesAnotherDay(String cause) {
        return OTHER_DAY.matches(cause) || LOST_DAY.matches(cause);
    }

    /** {@code cause} must match. */
    String parseCurrentSession(String cause) {
        return cause.substring(prefix.length());
    }
}
