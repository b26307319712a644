package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.codec.OrderType;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.codec.RequestDecoder;
import com.wakefield.wex.protocol.codec.Side;
import com.wakefield.wex.protocol.codec.TimeInForce;

/** Checks the fields of a request. Each method returns the reason to reject it, or {@link Reason#NONE}. */
final class RequestValidator {
    private RequestValidator() {}

    static Reason validateEnter(RequestDecoder request) {
        if (!isValidSide(request.sideRaw())) {
            return Reason.INVALID_SIDE;
        }
        if (request.orderTypeRaw() > OrderType.MARKET.value()) {
            return Reason.INVALID_ORDER_TYPE;
        }
        if (request.timeInForceRaw() > TimeInForce.FOK.value()) {
            return Reason.INVALID_TIME_IN_FORCE;
        }
        boolean isMarket = request.orderTypeRaw() == OrderType.MARKET.value();
        return validateTerms(request.quantity(), isMarket ? request.price() == 0 : Prices.isValid(request.price()));
    }

    static Reason validateReplace(RequestDecoder request) {
        return validateTerms(request.quantity(), Prices.isValid(request.price()));
    }

    static Reason validateCancel(RequestDecoder request) {
        return request.quantity() < 0 ? Reason.INVALID_QUANTITY : Reason.NONE;
    }

    static boolean isValidSide(short side) {
        return side >= Side.BUY.value() && side <= Side.SELL.value();
    }

    private static Reason validateTerms(int quantity, boolean isValidPrice) {
        if (quantity < 1 || quantity > MarketRules.MAX_QUANTITY) {
            return Reason.INVALID_QUANTITY;
        }
        return isValidPrice ? Reason.NONE : Reason.INVALID_PRICE;
    }
}
