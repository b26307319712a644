package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Tags;

/** The field that identifies an application message of FIX 4.4, which a BusinessMessageReject echoes in tag 379. */
final class BusinessIds {
    private BusinessIds() {}

    static int getIdTag(String msgType) {
        return switch (msgType) {
            case "6" -> FIX44Tags.IOIID;
            case "7" -> FIX44Tags.AdvId;
            case "8", "Q" -> FIX44Tags.ExecID;
            case "B" -> FIX44Tags.Headline;
            case "C" -> FIX44Tags.EmailThreadID;
            case "E", "K", "L", "M", "N", "m" -> FIX44Tags.ListID;
            case "J", "P" -> FIX44Tags.AllocID;
            case "R", "AG" -> FIX44Tags.QuoteReqID;
            case "S", "Z", "b", "i", "AI" -> FIX44Tags.QuoteID;
            case "T" -> FIX44Tags.SettlInstMsgID;
            case "V", "W", "X", "Y" -> FIX44Tags.MDReqID;
            case "a" -> FIX44Tags.QuoteStatusReqID;
            case "c", "v", "x", "z" -> FIX44Tags.SecurityReqID;
            case "d", "w", "y", "AA" -> FIX44Tags.SecurityResponseID;
            case "e", "f" -> FIX44Tags.SecurityStatusReqID;
            case "g", "h" -> FIX44Tags.TradSesReqID;
            case "k" -> FIX44Tags.ClientBidID;
            case "l" -> FIX44Tags.BidID;
            case "o", "p" -> FIX44Tags.RegistID;
            case "r" -> FIX44Tags.OrderID;
            case "s", "t", "u" -> FIX44Tags.CrossID;
            case "AD", "AQ" -> FIX44Tags.TradeRequestID;
            case "AE", "AR" -> FIX44Tags.TradeReportID;
            case "AF" -> FIX44Tags.MassStatusReqID;
            case "AH" -> FIX44Tags.RFQReqID;
            case "AJ" -> FIX44Tags.QuoteRespID;
            case "AK", "AU" -> FIX44Tags.ConfirmID;
            case "AL", "AN" -> FIX44Tags.PosReqID;
            case "AM", "AO", "AP" -> FIX44Tags.PosMaintRptID;
            case "AS", "AT" -> FIX44Tags.AllocReportID;
            case "AV" -> FIX44Tags.SettlInstReqID;
            case "AW" -> FIX44Tags.AsgnRptID;
            case "AX" -> FIX44Tags.CollReqID;
            case "AY" -> FIX44Tags.CollAsgnID;
            case "AZ" -> FIX44Tags.CollRespID;
            case "BA" -> FIX44Tags.CollRptID;
            case "BB", "BG" -> FIX44Tags.CollInquiryID;
            case "BC" -> FIX44Tags.NetworkRequestID;
            case "BD" -> FIX44Tags.NetworkResponseID;
            case "BE", "BF" -> FIX44Tags.UserRequestID;
            case "BH" -> FIX44Tags.ConfirmReqID;
            default -> FIX44Tags.ClOrdID;
        };
    }
}
