package com.wakefield.wex.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.message.Fields;
import com.wakefield.wex.fix.message.InvalidFieldException;
import com.wakefield.wex.fix.message.RequestParser;
import com.wakefield.wex.fix.message.ReverseRoute;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers the routes of the requests that a session sends on behalf of other firms, and journals each new one. */
final class RouteNumbers {
    private static final int MAX_ROUTE_COUNT = 1_000;

    private final InputWriter inputs;
    private final int session;
    private final Map<String, Integer> numbersByRoute = new HashMap<>();

    RouteNumbers(InputWriter inputs, int session, List<String> journaledRoutes) {
        this.inputs = inputs;
        this.session = session;
        journaledRoutes.forEach(route -> numbersByRoute.put(route, numbersByRoute.size() + 1));
    }

    /** Returns the number of the route of the replies to {@code request}, or 0 if they have none. */
    int getRouteNumber(Fields request) {
        if (!request.hasField(FIX44Tags.OnBehalfOfCompID)) {
            return 0;
        }
        String route = ReverseRoute.encodeRoute(request);
        if (!numbersByRoute.containsKey(route)) {
            if (numbersByRoute.size() < MAX_ROUTE_COUNT) {
                inputs.appendRoute(session, route);
                numbersByRoute.put(route, numbersByRoute.size() + 1);
            } else if (RequestParser.isOrder(request.getMsgType())) {
                throw InvalidFieldException.forValue(
                        FIX44Tags.OnBehalfOfCompID,
                        "among the session's first " + MAX_ROUTE_COUNT + " routes of the day");
            }
        }
        return numbersByRoute.getOrDefault(route, 0);
    }
}
