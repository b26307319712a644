package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.Booleans;
import com.wakefield.wex.protocol.codec.Action;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;

/**
 * An {@code OrderInput} decoded into fields, which are cheaper than the flyweight to read repeatedly. The enumerations
 * keep their wire values, because they may be undefined.
 */
final class Request {
    static final short ENTER = Action.ENTER.value();
    static final short REPLACE = Action.REPLACE.value();
    static final short CANCEL = Action.CANCEL.value();
    static final short MASS_CANCEL = Action.MASS_CANCEL.value();
    static final short BUY = Side.BUY.value();
    static final short SELL = Side.SELL.value();
    static final short LIMIT = OrderType.LIMIT.value();
    static final short MARKET = OrderType.MARKET.value();
    static final short DAY = TimeInForce.DAY.value();
    static final short FOK = TimeInForce.FOK.value();

    int session;
    int loginNumber;
    int queuedUs;
    boolean isKnownDuplicate;
    long requestId;
    long orderId;
    long firstOrderId;
    long symbol;
    int price;
    int quantity;
    short action;
    short side;
    short orderType;
    short timeInForce;

    void decode(OrderInputDecoder input) {
        session = input.session();
        loginNumber = input.loginNumber();
        queuedUs = input.queuedUs();
        isKnownDuplicate = Booleans.decode(input.knownDuplicate());
        RequestDecoder request = input.request();
        requestId = request.requestId();
        orderId = request.orderId();
        firstOrderId = request.firstOrderId();
        symbol = request.symbol();
        price = request.price();
        quantity = request.quantity();
        action = request.actionRaw();
        side = request.sideRaw();
        orderType = request.orderTypeRaw();
        timeInForce = request.timeInForceRaw();
    }
}
