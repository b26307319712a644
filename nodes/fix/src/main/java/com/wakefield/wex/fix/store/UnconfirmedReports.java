package com.wakefield.wex.fix.store;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.PagedLongArray;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The reports of one session that a sequence reset must not discard. It lists their indexes in the
 * {@link MessageStore}; a <i>position</i> counts the entries of this list. A reset <i>repeats</i> the entries that the
 * member has not confirmed, in constant time and without reading them.
 */
public final class UnconfirmedReports {
    private final PagedLongArray messageIndexes;
    private long confirmedEnd;
    private boolean loggedOn;
    /** The end of the list at the last logoff. */
    private long possiblySentEnd;
    // The positions that follow the Logon of the last reset, and the end of those that need PossResend.
    private long repeatedStart;
    private long repeatedEnd;
    private long possResendEnd;

    UnconfirmedReports(Arena arena, long hashSeed) {
        messageIndexes = new PagedLongArray(arena, hashSeed);
    }

    public long getEndPosition() {
        return messageIndexes.getLength();
    }

    public long getConfirmedPosition() {
        return confirmedEnd;
    }

    public boolean isEmpty() {
        return confirmedEnd == getEndPosition();
    }

    public boolean isLoggedOn() {
        return loggedOn;
    }

    public void onReport(long messageIndex, boolean needsConfirmation) {
        if (needsConfirmation || !loggedOn) {
            messageIndexes.appendAscending(messageIndex);
        }
    }

    void onLogon(boolean resetsSeqNum) {
        if (resetsSeqNum) {
            messageIndexes.freePages(PagedLongArray.getPageStart(repeatedStart), confirmedEnd);
            repeatedStart = confirmedEnd;
            repeatedEnd = getEndPosition();
            possResendEnd = loggedOn ? repeatedEnd : possiblySentEnd;
        }
        loggedOn = true;
    }

    public void onLogoff() {
        if (loggedOn) {
            loggedOn = false;
            possiblySentEnd = getEndPosition();
        }
    }

    /** The member has received the entries before {@code position}. The repeated ones stay, for a ResendRequest. */
    public void onConfirmation(long position) {
        if (position > confirmedEnd) {
            messageIndexes.freePages(Math.max(repeatedEnd, PagedLongArray.getPageStart(confirmedEnd)), position);
            confirmedEnd = position;
        }
    }

    long getRepeatedCount() {
        return repeatedEnd - repeatedStart;
    }

    long getRepeatedMessageIndex(long repeatedIndex) {
        return messageIndexes.get(repeatedStart + repeatedIndex);
    }

    boolean isPossResend(long repeatedIndex) {
        return repeatedStart + repeatedIndex < possResendEnd;
    }

    void writeTo(DataOutput output) throws IOException {
        messageIndexes.writeTo(output);
        output.writeLong(confirmedEnd);
        output.writeBoolean(loggedOn);
        output.writeLong(possiblySentEnd);
        output.writeLong(repeatedStart);
        output.writeLong(repeatedEnd);
        output.writeLong(possResendEnd);
    }

    void readFrom(DataInput input) throws IOException {
        messageIndexes.readFrom(input);
        confirmedEnd = input.readLong();
        loggedOn = input.readBoolean();
        possiblySentEnd = input.readLong();
        repeatedStart = input.readLong();
        repeatedEnd = input.readLong();
        possResendEnd = input.readLong();
    }
}
