package com.wakefield.wex.benchmarks.fix;

import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.field.AvgPx;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.LeavesQty;
import quickfix.field.MsgType;
import quickfix.field.OrdStatus;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.TransactTime;
import quickfix.fix44.ExecutionReport;

/** Answers each order, replace and cancel with an ExecutionReport. It keeps no orders, and copies fields as text. */
final class Acknowledger extends ApplicationAdapter {
    private static final int[] COPIED_TAGS = {
        ClOrdID.FIELD, OrigClOrdID.FIELD, Symbol.FIELD, Side.FIELD, Price.FIELD, TransactTime.FIELD
    };

    @Override
    public void fromApp(Message request, SessionID sessionId) throws FieldNotFound {
        char execType = switch (request.getHeader().getString(MsgType.FIELD)) {
            case MsgType.ORDER_CANCEL_REQUEST -> ExecType.CANCELED;
            case MsgType.ORDER_CANCEL_REPLACE_REQUEST -> ExecType.REPLACED;
            default -> ExecType.NEW;
        };
        ExecutionReport report = new ExecutionReport();
        for (int tag : COPIED_TAGS) {
            if (request.isSetField(tag)) {
                report.setString(tag, request.getString(tag));
            }
        }
        Session session = Session.lookupSession(sessionId);
        int seqNum = session.getExpectedSenderNum();
        String quantity = execType == ExecType.CANCELED ? "0" : request.getString(OrderQty.FIELD);
        report.setInt(OrderID.FIELD, seqNum);
        report.setString(ExecID.FIELD, "1-0-" + seqNum); // The form that wex load expects.
        report.setChar(ExecType.FIELD, execType);
        report.setChar(OrdStatus.FIELD, execType == ExecType.CANCELED ? OrdStatus.CANCELED : OrdStatus.NEW);
        report.setString(OrderQty.FIELD, quantity);
        report.setString(LeavesQty.FIELD, quantity);
        report.setString(CumQty.FIELD, "0");
        report.setString(AvgPx.FIELD, "0");
        session.send(report);
    }
}
