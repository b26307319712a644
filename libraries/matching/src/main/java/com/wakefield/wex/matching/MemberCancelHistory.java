package com.wakefield.wex.matching;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * A session's latest member-wide mass cancel for each symbol, and for all symbols. The session's order IDs cannot tell
 * which orders of other sessions a resend covers, so those are canceled only by the first copy.
 */
public final class MemberCancelHistory {
    private final Map<Long, Execution> executionsBySymbol = new TreeMap<>();

    private record Execution(int loginNumber, long orderId) {}

    /** Returns false if {@code request} has run before, or one for its symbol that was sent after it has. */
    boolean tryAdd(Request request) {
        Execution last = executionsBySymbol.get(request.symbol);
        // A request that was first sent on a later login is new, even if its process has reused an order ID.
        if (last != null
                && request.firstLoginNumber != 0
                && request.firstLoginNumber <= last.loginNumber()
                && request.orderId <= last.orderId()) {
            return false;
        }
        executionsBySymbol.put(request.symbol, new Execution(request.loginNumber, request.orderId));
        return true;
    }

    public void write(DataOutput output) throws IOException {
        output.writeInt(executionsBySymbol.size());
        for (Map.Entry<Long, Execution> entry : executionsBySymbol.entrySet()) {
            output.writeLong(entry.getKey());
            output.writeInt(entry.getValue().loginNumber());
            output.writeLong(entry.getValue().orderId());
        }
    }

    public void read(DataInput input) throws IOException {
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            executionsBySymbol.put(input.readLong(), new Execution(input.readInt(), input.readLong()));
        }
    }
}
