package com.wakefield.wex.cli.maintenance;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What an operator confirms: that a partition continues from one replica's journal. As text it is the same on every
 * host, and it is valid only while that journal is unchanged.
 *
 * @param position the end of the source's entries that are kept, apart from a tail that the operator keeps
 */
record RecoveryPlan(int recoveryNumber, String sourceName, long position) {
    private static final Pattern FORMAT = Pattern.compile("([1-9]\\d{0,4}):([^:]+):(\\d{1,18})(?::(\\d{8}))?");

    /** Parses {@code text}, which may end with the trading day that it was proposed for. */
    static RecoveryPlan parse(String text, int tradingDay) {
        Matcher parts = FORMAT.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "--confirm '" + text + "' is not NUMBER:NODE:POSITION; the command prints it without --confirm");
        }
        if (parts.group(4) != null && Integer.parseInt(parts.group(4)) != tradingDay) {
            throw new IllegalArgumentException(
                    "--confirm " + text + " is for trading day " + parts.group(4) + ", but this host is on "
                            + tradingDay
                            + "; copy the current cluster directory to the host that is behind, and repeat the command there without --confirm");
        }
        return new RecoveryPlan(Integer.parseInt(parts.group(1)), parts.group(2), Long.parseLong(parts.group(3)));
    }

    @Override
    public String toString() {
        return recoveryNumber + ":" + sourceName + ":" + position;
    }
}
