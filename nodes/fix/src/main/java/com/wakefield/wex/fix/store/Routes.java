package com.wakefield.wex.fix.store;

import com.wakefield.wex.fix.memory.Arena;
import com.wakefield.wex.fix.memory.PagedLongArray;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The third-party routes of a session's messages, such as DeliverToCompID. It has an entry only where the route differs
 * from that of the previous report, so a session without routes stores nothing.
 */
public final class Routes {
    public static final int NO_ROUTE = 0;

    private final List<String> routes = new ArrayList<>();

    /** Each is a message index, followed by 16 bits of its route number. */
    private final PagedLongArray changes;

    private int lastRouteNumber = NO_ROUTE;

    public Routes(Arena arena, long hashSeed) {
        changes = new PagedLongArray(arena, hashSeed);
    }

    public List<String> listRoutes() {
        return List.copyOf(routes);
    }

    public void addRoute(String route) {
        routes.add(route);
    }

    /** Call this for each report, in the order of the indexes. */
    public void assignRoute(long messageIndex, int routeNumber) {
        if (routeNumber != lastRouteNumber) {
            lastRouteNumber = routeNumber;
            changes.append((messageIndex << Character.SIZE) | routeNumber);
        }
    }

    public int findRouteNumber(long messageIndex) {
        long low = 0;
        long high = changes.getLength();
        while (low < high) {
            long middle = (low + high) / 2;
            if (changes.get(middle) >> Character.SIZE <= messageIndex) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low == 0 ? NO_ROUTE : (char) changes.get(low - 1);
    }

    /** Returns an empty string for a message without a route. */
    public String findRoute(long messageIndex) {
        int routeNumber = findRouteNumber(messageIndex);
        return routeNumber == NO_ROUTE ? "" : routes.get(routeNumber - 1);
    }

    public void writeTo(DataOutput output) throws IOException {
        changes.writeTo(output);
        output.writeInt(lastRouteNumber);
        output.writeInt(routes.size());
        for (String route : routes) {
            output.writeUTF(route);
        }
    }

    public void readFrom(DataInput input) throws IOException {
        changes.readFrom(input);
        lastRouteNumber = input.readInt();
        for (int remaining = input.readInt(); remaining > 0; remaining--) {
            routes.add(input.readUTF());
        }
    }
}
