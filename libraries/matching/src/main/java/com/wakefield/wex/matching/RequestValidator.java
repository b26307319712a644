package com.wakefield.wex.matching;

import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.protocol.OrderFlags;
import com.wakefield.wex.protocol.Prices;
import com.wakefield.wex.protocol.attribute.ShortSale;
import com.wakefield.wex.protocol.codec.Reason;
import com.wakefield.wex.protocol.control.PartitionRules;

/** Checks the fields of a request. Each method returns the reason to reject it, or {@link Reason#NONE}. */
final class RequestValidator {
    private RequestValidator() {}

    static Reason validateEnter(Request request, PartitionRules rules) {
        if (!isValidSide(request.side) || (request.hasAttributes && isShortBuy(request))) {
            return Reason.INVALID_SIDE;
        }
        boolean isPostOnly = OrderFlags.isPostOnly(request.flags);
        if (request.orderType > (isPostOnly ? Request.LIMIT : Request.MARKET)) {
            return Reason.INVALID_ORDER_TYPE;
        }
        if (request.timeInForce > (isPostOnly ? Request.DAY : Request.FOK)
                && (isPostOnly || request.timeInForce > Request.ON_CLOSE || !rules.hasAuctionOrders())) {
            return Reason.INVALID_TIME_IN_FORCE;
        }
        boolean isMarket = request.orderType == Request.MARKET;
        Reason reason = validateTerms(request.quantity, isMarket ? request.price == 0 : Prices.isValid(request.price));
        return reason == Reason.NONE && request.hasAttributes ? validateQuantityAttributes(request) : reason;
    }

    static Reason validateReplace(Request request) {
        return validateTerms(request.quantity, Prices.isValid(request.price));
    }

    static Reason validateCancel(Request request) {
        return request.quantity < 0 ? Reason.INVALID_QUANTITY : Reason.NONE;
    }

    static boolean isValidSide(short side) {
        return side >= Request.BUY && side <= Request.SELL;
    }

    private static Reason validateQuantityAttributes(Request request) {
        int displayQuantity = request.getAttributes().getDisplayQuantity();
        int minQuantity = request.getAttributes().getMinQuantity();
        if ((displayQuantity > 0 && displayQuantity < MarketRules.MIN_DISPLAY_QUANTITY)
                || minQuantity > request.quantity) {
            return Reason.INVALID_QUANTITY;
        }
        return minQuantity > 0 && request.timeInForce != Request.IOC ? Reason.INVALID_TIME_IN_FORCE : Reason.NONE;
    }

    private static boolean isShortBuy(Request request) {
        return request.side == Request.BUY && request.getAttributes().getShortSale() != ShortSale.NONE;
    }

    private static Reason validateTerms(int quantity, boolean isValidPrice) {
        if (quantity < 1 || quantity > MarketRules.MAX_QUANTITY) {
            return Reason.INVALID_QUANTITY;
        }
        return isValidPrice ? Reason.NONE : Reason.INVALID_PRICE;
    }
}
