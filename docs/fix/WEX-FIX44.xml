<?xml version="1.0" encoding="UTF-8"?>
<!-- The exchange's FIX 4.4 messages, in the QuickFIX dictionary format. The FIX gateway validates members' messages
     against this file. Engines ignore its three additional attributes:

     use            On a field, group or component of a message that members send; it covers all that is nested in it.
                    "ignored": accepted, and without effect. "refused": the request is refused, naming the tag.
                    A field without it is implemented.
     refusedValues  On a field definition: values that refuse the request, naming the tag. "*" stands for all that
                    are not listed. Any other value that is not listed gets a session-level Reject.
     otherFields    "ignored" on a message: only the fields that the exchange reads are checked.

     SymbolSequence and NativeOrderID are 64-bit integers. They are typed STRING because QuickFIX engines validate INT
     as 32 bits. -->
<fix type="FIX" major="4" minor="4">
  <header>
    <field name="BeginString" required="Y"/>
    <field name="BodyLength" required="Y"/>
    <field name="MsgType" required="Y"/>
    <field name="SenderCompID" required="Y"/>
    <field name="TargetCompID" required="Y"/>
    <field name="OnBehalfOfCompID" required="N" use="ignored"/>
    <field name="DeliverToCompID" required="N"/>
    <field name="SecureDataLen" required="N" use="refused"/>
    <field name="SecureData" required="N" use="refused"/>
    <field name="MsgSeqNum" required="Y"/>
    <field name="SenderSubID" required="N" use="ignored"/>
    <field name="SenderLocationID" required="N" use="ignored"/>
    <field name="TargetSubID" required="N" use="ignored"/>
    <field name="TargetLocationID" required="N" use="ignored"/>
    <field name="OnBehalfOfSubID" required="N" use="ignored"/>
    <field name="OnBehalfOfLocationID" required="N" use="ignored"/>
    <field name="DeliverToSubID" required="N" use="ignored"/>
    <field name="DeliverToLocationID" required="N" use="ignored"/>
    <field name="PossDupFlag" required="N"/>
    <field name="PossResend" required="N"/>
    <field name="SendingTime" required="Y"/>
    <field name="OrigSendingTime" required="N"/>
    <field name="XmlDataLen" required="N" use="refused"/>
    <field name="XmlData" required="N" use="refused"/>
    <field name="MessageEncoding" required="N" use="ignored"/>
    <field name="LastMsgSeqNumProcessed" required="N" use="ignored"/>
    <group name="NoHops" required="N" use="ignored">
      <field name="HopCompID" required="N"/>
      <field name="HopSendingTime" required="N"/>
      <field name="HopRefID" required="N"/>
    </group>
  </header>
  <trailer>
    <field name="SignatureLength" required="N" use="ignored"/>
    <field name="Signature" required="N" use="ignored"/>
    <field name="CheckSum" required="Y"/>
  </trailer>
  <messages>
    <message name="Heartbeat" msgtype="0" msgcat="admin">
      <field name="TestReqID" required="N"/>
    </message>
    <message name="TestRequest" msgtype="1" msgcat="admin">
      <field name="TestReqID" required="Y"/>
    </message>
    <message name="ResendRequest" msgtype="2" msgcat="admin">
      <field name="BeginSeqNo" required="Y"/>
      <field name="EndSeqNo" required="Y"/>
    </message>
    <message name="Reject" msgtype="3" msgcat="admin" otherFields="ignored">
      <field name="RefSeqNum" required="Y" use="ignored"/>
      <field name="RefTagID" required="N" use="ignored"/>
      <field name="RefMsgType" required="N" use="ignored"/>
      <field name="SessionRejectReason" required="N" use="ignored"/>
      <field name="Text" required="N" use="ignored"/>
    </message>
    <message name="SequenceReset" msgtype="4" msgcat="admin">
      <field name="GapFillFlag" required="N"/>
      <field name="NewSeqNo" required="Y"/>
    </message>
    <message name="Logout" msgtype="5" msgcat="admin" otherFields="ignored">
      <field name="Text" required="N" use="ignored"/>
    </message>
    <message name="Logon" msgtype="A" msgcat="admin">
      <field name="EncryptMethod" required="Y"/>
      <field name="HeartBtInt" required="Y"/>
      <field name="RawDataLength" required="N" use="ignored"/>
      <field name="RawData" required="N" use="ignored"/>
      <field name="ResetSeqNumFlag" required="N"/>
      <field name="NextExpectedMsgSeqNum" required="N"/>
      <field name="MaxMessageSize" required="N"/>
      <group name="NoMsgTypes" required="N" use="ignored">
        <field name="RefMsgType" required="N"/>
        <field name="MsgDirection" required="N"/>
      </group>
      <field name="TestMessageIndicator" required="N"/>
      <field name="Username" required="N" use="ignored"/>
      <field name="Password" required="N"/>
      <field name="CancelOnDisconnectMs" required="N"/>
      <field name="ReportContraMember" required="N"/>
    </message>
    <message name="NewOrderSingle" msgtype="D" msgcat="app">
      <field name="ClOrdID" required="Y"/>
      <field name="SecondaryClOrdID" required="N"/>
      <field name="ClOrdLinkID" required="N" use="ignored"/>
      <component name="Parties" required="N" use="ignored"/>
      <field name="TradeOriginationDate" required="N" use="ignored"/>
      <field name="TradeDate" required="N"/>
      <field name="Account" required="N"/>
      <field name="AcctIDSource" required="N" use="ignored"/>
      <field name="AccountType" required="N" use="ignored"/>
      <field name="DayBookingInst" required="N" use="refused"/>
      <field name="BookingUnit" required="N" use="refused"/>
      <field name="PreallocMethod" required="N" use="refused"/>
      <field name="AllocID" required="N" use="refused"/>
      <group name="NoAllocs" required="N" use="refused">
        <field name="AllocAccount" required="N"/>
        <field name="AllocAcctIDSource" required="N"/>
        <field name="AllocSettlCurrency" required="N"/>
        <field name="IndividualAllocID" required="N"/>
        <component name="NestedParties" required="N"/>
        <field name="AllocQty" required="N"/>
      </group>
      <field name="SettlType" required="N"/>
      <field name="SettlDate" required="N" use="refused"/>
      <field name="CashMargin" required="N" use="ignored"/>
      <field name="ClearingFeeIndicator" required="N" use="ignored"/>
      <field name="HandlInst" required="N" use="ignored"/>
      <field name="ExecInst" required="N"/>
      <field name="MinQty" required="N"/>
      <field name="MaxFloor" required="N"/>
      <field name="ExDestination" required="N"/>
      <group name="NoTradingSessions" required="N" use="refused">
        <field name="TradingSessionID" required="N"/>
        <field name="TradingSessionSubID" required="N"/>
      </group>
      <field name="ProcessCode" required="N"/>
      <field name="Symbol" required="Y"/>
      <field name="SymbolSfx" required="N"/>
      <component name="InstrumentDetails" required="N"/>
      <component name="FinancingDetails" required="N" use="refused"/>
      <group name="NoUnderlyings" required="N" use="refused">
        <component name="UnderlyingInstrument" required="N"/>
      </group>
      <field name="PrevClosePx" required="N" use="ignored"/>
      <field name="Side" required="Y"/>
      <field name="LocateReqd" required="N"/>
      <field name="TransactTime" required="N" use="ignored"/>
      <component name="Stipulations" required="N" use="refused"/>
      <field name="QtyType" required="N"/>
      <field name="OrderQty" required="Y"/>
      <field name="CashOrderQty" required="N" use="refused"/>
      <field name="OrderPercent" required="N" use="refused"/>
      <field name="RoundingDirection" required="N" use="refused"/>
      <field name="RoundingModulus" required="N" use="refused"/>
      <field name="OrdType" required="Y"/>
      <field name="PriceType" required="N"/>
      <field name="Price" required="N"/>
      <field name="StopPx" required="N" use="refused"/>
      <component name="SpreadOrBenchmarkCurveData" required="N" use="refused"/>
      <component name="YieldData" required="N" use="refused"/>
      <field name="Currency" required="N"/>
      <field name="ComplianceID" required="N" use="ignored"/>
      <field name="SolicitedFlag" required="N" use="ignored"/>
      <field name="IOIID" required="N" use="refused"/>
      <field name="QuoteID" required="N" use="refused"/>
      <field name="TimeInForce" required="N"/>
      <field name="EffectiveTime" required="N" use="refused"/>
      <field name="ExpireDate" required="N" use="refused"/>
      <field name="ExpireTime" required="N" use="refused"/>
      <field name="GTBookingInst" required="N" use="refused"/>
      <component name="CommissionData" required="N" use="refused"/>
      <field name="OrderCapacity" required="N"/>
      <field name="OrderRestrictions" required="N" use="ignored"/>
      <field name="CustOrderCapacity" required="N" use="ignored"/>
      <field name="ForexReq" required="N"/>
      <field name="SettlCurrency" required="N"/>
      <field name="BookingType" required="N"/>
      <field name="Text" required="N" use="ignored"/>
      <field name="EncodedTextLen" required="N" use="ignored"/>
      <field name="EncodedText" required="N" use="ignored"/>
      <field name="SettlDate2" required="N" use="refused"/>
      <field name="OrderQty2" required="N" use="refused"/>
      <field name="Price2" required="N" use="refused"/>
      <field name="PositionEffect" required="N" use="ignored"/>
      <field name="CoveredOrUncovered" required="N" use="refused"/>
      <field name="MaxShow" required="N"/>
      <component name="PegInstructions" required="N" use="refused"/>
      <component name="DiscretionInstructions" required="N" use="refused"/>
      <field name="TargetStrategy" required="N" use="refused"/>
      <field name="TargetStrategyParameters" required="N" use="refused"/>
      <field name="ParticipationRate" required="N" use="refused"/>
      <field name="CancellationRights" required="N" use="refused"/>
      <field name="MoneyLaunderingStatus" required="N" use="refused"/>
      <field name="RegistID" required="N" use="refused"/>
      <field name="Designation" required="N" use="refused"/>
      <field name="SelfTradePrevention" required="N"/>
    </message>
    <message name="OrderCancelRequest" msgtype="F" msgcat="app" otherFields="ignored">
      <field name="OrderID" required="N"/>
      <field name="ClOrdID" required="Y"/>
      <field name="OrigClOrdID" required="Y"/>
      <field name="Symbol" required="N" use="ignored"/>
      <field name="Side" required="N" use="ignored"/>
      <field name="OrderQty" required="N" use="ignored"/>
      <field name="TransactTime" required="N" use="ignored"/>
    </message>
    <message name="OrderCancelReplaceRequest" msgtype="G" msgcat="app">
      <field name="OrderID" required="N" use="ignored"/>
      <component name="Parties" required="N" use="ignored"/>
      <field name="TradeOriginationDate" required="N" use="ignored"/>
      <field name="TradeDate" required="N"/>
      <field name="OrigClOrdID" required="Y"/>
      <field name="ClOrdID" required="Y"/>
      <field name="SecondaryClOrdID" required="N" use="ignored"/>
      <field name="ClOrdLinkID" required="N" use="ignored"/>
      <field name="ListID" required="N" use="refused"/>
      <field name="OrigOrdModTime" required="N" use="refused"/>
      <field name="Account" required="N"/>
      <field name="AcctIDSource" required="N" use="ignored"/>
      <field name="AccountType" required="N" use="ignored"/>
      <field name="DayBookingInst" required="N" use="refused"/>
      <field name="BookingUnit" required="N" use="refused"/>
      <field name="PreallocMethod" required="N" use="refused"/>
      <field name="AllocID" required="N" use="refused"/>
      <group name="NoAllocs" required="N" use="refused">
        <field name="AllocAccount" required="N"/>
        <field name="AllocAcctIDSource" required="N"/>
        <field name="AllocSettlCurrency" required="N"/>
        <field name="IndividualAllocID" required="N"/>
        <component name="NestedParties" required="N"/>
        <field name="AllocQty" required="N"/>
      </group>
      <field name="SettlType" required="N"/>
      <field name="SettlDate" required="N" use="refused"/>
      <field name="CashMargin" required="N" use="ignored"/>
      <field name="ClearingFeeIndicator" required="N" use="ignored"/>
      <field name="HandlInst" required="N" use="ignored"/>
      <field name="ExecInst" required="N"/>
      <field name="MinQty" required="N"/>
      <field name="MaxFloor" required="N"/>
      <field name="ExDestination" required="N"/>
      <group name="NoTradingSessions" required="N" use="refused">
        <field name="TradingSessionID" required="N"/>
        <field name="TradingSessionSubID" required="N"/>
      </group>
      <field name="Symbol" required="Y"/>
      <field name="SymbolSfx" required="N"/>
      <component name="InstrumentDetails" required="N"/>
      <component name="FinancingDetails" required="N" use="refused"/>
      <group name="NoUnderlyings" required="N" use="refused">
        <component name="UnderlyingInstrument" required="N"/>
      </group>
      <field name="Side" required="Y"/>
      <field name="TransactTime" required="N" use="ignored"/>
      <field name="QtyType" required="N"/>
      <field name="OrderQty" required="Y"/>
      <field name="CashOrderQty" required="N" use="refused"/>
      <field name="OrderPercent" required="N" use="refused"/>
      <field name="RoundingDirection" required="N" use="refused"/>
      <field name="RoundingModulus" required="N" use="refused"/>
      <field name="OrdType" required="Y"/>
      <field name="PriceType" required="N"/>
      <field name="Price" required="N"/>
      <field name="StopPx" required="N" use="refused"/>
      <component name="SpreadOrBenchmarkCurveData" required="N" use="refused"/>
      <component name="YieldData" required="N" use="refused"/>
      <component name="PegInstructions" required="N" use="refused"/>
      <component name="DiscretionInstructions" required="N" use="refused"/>
      <field name="TargetStrategy" required="N" use="refused"/>
      <field name="TargetStrategyParameters" required="N" use="refused"/>
      <field name="ParticipationRate" required="N" use="refused"/>
      <field name="ComplianceID" required="N" use="ignored"/>
      <field name="SolicitedFlag" required="N" use="ignored"/>
      <field name="Currency" required="N"/>
      <field name="TimeInForce" required="N"/>
      <field name="EffectiveTime" required="N" use="refused"/>
      <field name="ExpireDate" required="N" use="refused"/>
      <field name="ExpireTime" required="N" use="refused"/>
      <field name="GTBookingInst" required="N" use="refused"/>
      <component name="CommissionData" required="N" use="refused"/>
      <field name="OrderCapacity" required="N"/>
      <field name="OrderRestrictions" required="N" use="ignored"/>
      <field name="CustOrderCapacity" required="N" use="ignored"/>
      <field name="ForexReq" required="N"/>
      <field name="SettlCurrency" required="N"/>
      <field name="BookingType" required="N"/>
      <field name="Text" required="N" use="ignored"/>
      <field name="EncodedTextLen" required="N" use="ignored"/>
      <field name="EncodedText" required="N" use="ignored"/>
      <field name="SettlDate2" required="N" use="refused"/>
      <field name="OrderQty2" required="N" use="refused"/>
      <field name="Price2" required="N" use="refused"/>
      <field name="PositionEffect" required="N" use="ignored"/>
      <field name="CoveredOrUncovered" required="N" use="refused"/>
      <field name="MaxShow" required="N"/>
      <field name="LocateReqd" required="N"/>
      <field name="CancellationRights" required="N" use="refused"/>
      <field name="MoneyLaunderingStatus" required="N" use="refused"/>
      <field name="RegistID" required="N" use="refused"/>
      <field name="Designation" required="N" use="refused"/>
      <field name="SelfTradePrevention" required="N"/>
    </message>
    <message name="OrderStatusRequest" msgtype="H" msgcat="app">
      <field name="OrderID" required="N" use="ignored"/>
      <field name="ClOrdID" required="Y"/>
      <field name="SecondaryClOrdID" required="N" use="ignored"/>
      <field name="ClOrdLinkID" required="N" use="ignored"/>
      <component name="Parties" required="N" use="ignored"/>
      <field name="OrdStatusReqID" required="N"/>
      <field name="Account" required="N" use="ignored"/>
      <field name="AcctIDSource" required="N" use="ignored"/>
      <field name="Symbol" required="Y"/>
      <field name="SymbolSfx" required="N"/>
      <component name="InstrumentDetails" required="N" use="ignored"/>
      <component name="FinancingDetails" required="N" use="ignored"/>
      <group name="NoUnderlyings" required="N" use="ignored">
        <component name="UnderlyingInstrument" required="N"/>
      </group>
      <field name="Side" required="Y"/>
      <field name="TransactTime" required="N" use="ignored"/>
    </message>
    <message name="OrderMassCancelRequest" msgtype="q" msgcat="app" otherFields="ignored">
      <field name="ClOrdID" required="Y"/>
      <field name="MassCancelRequestType" required="Y"/>
      <field name="Symbol" required="N"/>
      <field name="CancelAllSessions" required="N"/>
      <field name="SymbolSfx" required="N"/>
      <field name="Side" required="N"/>
      <field name="TransactTime" required="N" use="ignored"/>
    </message>
    <message name="OrderMassStatusRequest" msgtype="AF" msgcat="app" otherFields="ignored">
      <field name="MassStatusReqID" required="Y"/>
      <field name="MassStatusReqType" required="Y"/>
      <field name="Symbol" required="N"/>
      <field name="SymbolSfx" required="N"/>
      <field name="Side" required="N"/>
    </message>
    <message name="SecurityListRequest" msgtype="x" msgcat="app" otherFields="ignored">
      <field name="SecurityReqID" required="Y"/>
      <field name="SecurityListRequestType" required="Y"/>
      <field name="SubscriptionRequestType" required="N"/>
    </message>
    <message name="SecurityList" msgtype="y" msgcat="app" otherFields="ignored">
      <field name="SecurityReqID" required="Y"/>
      <field name="SecurityResponseID" required="Y"/>
      <field name="SecurityRequestResult" required="Y"/>
      <field name="LastFragment" required="Y"/>
      <group name="NoRelatedSym" required="N">
        <field name="Symbol" required="N"/>
        <field name="ReferencePrice" required="N"/>
        <field name="TickSize" required="N"/>
        <field name="CollarBasisPoints" required="N"/>
        <field name="LuldTier" required="N"/>
      </group>
    </message>
    <message name="ExecutionReport" msgtype="8" msgcat="app" otherFields="ignored">
      <field name="OrderID" required="Y"/>
      <field name="SecondaryOrderID" required="N"/>
      <field name="ClOrdID" required="Y"/>
      <field name="OrigClOrdID" required="N"/>
      <field name="SecondaryClOrdID" required="N"/>
      <field name="OrdStatusReqID" required="N"/>
      <field name="MassStatusReqID" required="N"/>
      <field name="LastRptRequested" required="N"/>
      <group name="NoContraBrokers" required="N">
        <field name="ContraBroker" required="N"/>
      </group>
      <field name="ExecID" required="Y"/>
      <field name="ExecRefID" required="N"/>
      <field name="SecondaryExecID" required="N"/>
      <field name="ExecType" required="Y"/>
      <field name="OrdStatus" required="Y"/>
      <field name="OrdRejReason" required="N"/>
      <field name="ExecRestatementReason" required="N"/>
      <field name="Account" required="N"/>
      <field name="Symbol" required="Y"/>
      <field name="Side" required="Y"/>
      <field name="OrderQty" required="Y"/>
      <field name="OrdType" required="N"/>
      <field name="Price" required="N"/>
      <field name="TimeInForce" required="N"/>
      <field name="OrderCapacity" required="N"/>
      <field name="MinQty" required="N"/>
      <field name="MaxFloor" required="N"/>
      <field name="LastQty" required="N"/>
      <field name="LastPx" required="N"/>
      <field name="LastLiquidityInd" required="N"/>
      <field name="TradingSessionSubID" required="N"/>
      <field name="LeavesQty" required="Y"/>
      <field name="CumQty" required="Y"/>
      <field name="AvgPx" required="Y"/>
      <field name="TransactTime" required="Y"/>
      <field name="Text" required="N"/>
      <field name="CopyMsgIndicator" required="N"/>
      <field name="SymbolSequence" required="N"/>
      <field name="ReasonCode" required="N"/>
      <field name="QueuedMicros" required="N"/>
      <field name="NativeOrderID" required="N"/>
    </message>
    <message name="OrderCancelReject" msgtype="9" msgcat="app" otherFields="ignored">
      <field name="OrderID" required="Y"/>
      <field name="ClOrdID" required="Y"/>
      <field name="OrigClOrdID" required="Y"/>
      <field name="OrdStatus" required="Y"/>
      <field name="SecondaryClOrdID" required="N"/>
      <field name="Account" required="N"/>
      <field name="CxlRejResponseTo" required="Y"/>
      <field name="CxlRejReason" required="Y"/>
      <field name="TransactTime" required="Y"/>
      <field name="Text" required="Y"/>
      <field name="ReasonCode" required="Y"/>
    </message>
    <message name="OrderMassCancelReport" msgtype="r" msgcat="app" otherFields="ignored">
      <field name="OrderID" required="Y"/>
      <field name="ClOrdID" required="Y"/>
      <field name="MassCancelRequestType" required="Y"/>
      <field name="MassCancelResponse" required="Y"/>
      <field name="MassCancelRejectReason" required="N"/>
      <field name="TotalAffectedOrders" required="Y"/>
      <field name="Symbol" required="N"/>
      <field name="Side" required="N"/>
      <field name="TransactTime" required="Y"/>
      <field name="Text" required="N"/>
      <field name="ReasonCode" required="N"/>
    </message>
    <message name="BusinessMessageReject" msgtype="j" msgcat="app" otherFields="ignored">
      <field name="RefSeqNum" required="Y" use="ignored"/>
      <field name="RefMsgType" required="Y" use="ignored"/>
      <field name="BusinessRejectRefID" required="N" use="ignored"/>
      <field name="BusinessRejectReason" required="Y" use="ignored"/>
      <field name="Text" required="Y" use="ignored"/>
    </message>
    <message name="News" msgtype="B" msgcat="app" otherFields="ignored">
      <field name="Headline" required="Y"/>
      <group name="NoLinesOfText" required="Y">
        <field name="Text" required="Y"/>
      </group>
    </message>
  </messages>
  <components>
    <component name="Parties">
      <group name="NoPartyIDs" required="N">
        <field name="PartyID" required="N"/>
        <field name="PartyIDSource" required="N"/>
        <field name="PartyRole" required="N"/>
        <group name="NoPartySubIDs" required="N">
          <field name="PartySubID" required="N"/>
          <field name="PartySubIDType" required="N"/>
        </group>
      </group>
    </component>
    <component name="NestedParties">
      <group name="NoNestedPartyIDs" required="N">
        <field name="NestedPartyID" required="N"/>
        <field name="NestedPartyIDSource" required="N"/>
        <field name="NestedPartyRole" required="N"/>
        <group name="NoNestedPartySubIDs" required="N">
          <field name="NestedPartySubID" required="N"/>
          <field name="NestedPartySubIDType" required="N"/>
        </group>
      </group>
    </component>
    <component name="InstrumentDetails">
      <field name="SecurityID" required="N"/>
      <field name="SecurityIDSource" required="N"/>
      <group name="NoSecurityAltID" required="N" use="refused">
        <field name="SecurityAltID" required="N"/>
        <field name="SecurityAltIDSource" required="N"/>
      </group>
      <field name="Product" required="N"/>
      <field name="CFICode" required="N"/>
      <field name="SecurityType" required="N"/>
      <field name="SecuritySubType" required="N" use="refused"/>
      <field name="MaturityMonthYear" required="N" use="refused"/>
      <field name="MaturityDate" required="N" use="refused"/>
      <field name="PutOrCall" required="N" use="refused"/>
      <field name="CouponPaymentDate" required="N" use="refused"/>
      <field name="IssueDate" required="N" use="refused"/>
      <field name="RepoCollateralSecurityType" required="N" use="refused"/>
      <field name="RepurchaseTerm" required="N" use="refused"/>
      <field name="RepurchaseRate" required="N" use="refused"/>
      <field name="Factor" required="N" use="refused"/>
      <field name="CreditRating" required="N" use="refused"/>
      <field name="InstrRegistry" required="N" use="refused"/>
      <field name="CountryOfIssue" required="N" use="refused"/>
      <field name="StateOrProvinceOfIssue" required="N" use="refused"/>
      <field name="LocaleOfIssue" required="N" use="refused"/>
      <field name="RedemptionDate" required="N" use="refused"/>
      <field name="StrikePrice" required="N" use="refused"/>
      <field name="StrikeCurrency" required="N" use="refused"/>
      <field name="OptAttribute" required="N" use="refused"/>
      <field name="ContractMultiplier" required="N" use="refused"/>
      <field name="CouponRate" required="N" use="refused"/>
      <field name="SecurityExchange" required="N"/>
      <field name="Issuer" required="N" use="ignored"/>
      <field name="EncodedIssuerLen" required="N" use="ignored"/>
      <field name="EncodedIssuer" required="N" use="ignored"/>
      <field name="SecurityDesc" required="N" use="ignored"/>
      <field name="EncodedSecurityDescLen" required="N" use="ignored"/>
      <field name="EncodedSecurityDesc" required="N" use="ignored"/>
      <field name="Pool" required="N" use="refused"/>
      <field name="ContractSettlMonth" required="N" use="refused"/>
      <field name="CPProgram" required="N" use="refused"/>
      <field name="CPRegType" required="N" use="refused"/>
      <group name="NoEvents" required="N" use="refused">
        <field name="EventType" required="N"/>
        <field name="EventDate" required="N"/>
        <field name="EventPx" required="N"/>
        <field name="EventText" required="N"/>
      </group>
      <field name="DatedDate" required="N" use="refused"/>
      <field name="InterestAccrualDate" required="N" use="refused"/>
    </component>
    <component name="FinancingDetails">
      <field name="AgreementDesc" required="N"/>
      <field name="AgreementID" required="N"/>
      <field name="AgreementDate" required="N"/>
      <field name="AgreementCurrency" required="N"/>
      <field name="TerminationType" required="N"/>
      <field name="StartDate" required="N"/>
      <field name="EndDate" required="N"/>
      <field name="DeliveryType" required="N"/>
      <field name="MarginRatio" required="N"/>
    </component>
    <component name="UnderlyingInstrument">
      <field name="UnderlyingSymbol" required="N"/>
      <field name="UnderlyingSymbolSfx" required="N"/>
      <field name="UnderlyingSecurityID" required="N"/>
      <field name="UnderlyingSecurityIDSource" required="N"/>
      <group name="NoUnderlyingSecurityAltID" required="N">
        <field name="UnderlyingSecurityAltID" required="N"/>
        <field name="UnderlyingSecurityAltIDSource" required="N"/>
      </group>
      <field name="UnderlyingProduct" required="N"/>
      <field name="UnderlyingCFICode" required="N"/>
      <field name="UnderlyingSecurityType" required="N"/>
      <field name="UnderlyingSecuritySubType" required="N"/>
      <field name="UnderlyingMaturityMonthYear" required="N"/>
      <field name="UnderlyingMaturityDate" required="N"/>
      <field name="UnderlyingPutOrCall" required="N"/>
      <field name="UnderlyingCouponPaymentDate" required="N"/>
      <field name="UnderlyingIssueDate" required="N"/>
      <field name="UnderlyingRepoCollateralSecurityType" required="N"/>
      <field name="UnderlyingRepurchaseTerm" required="N"/>
      <field name="UnderlyingRepurchaseRate" required="N"/>
      <field name="UnderlyingFactor" required="N"/>
      <field name="UnderlyingCreditRating" required="N"/>
      <field name="UnderlyingInstrRegistry" required="N"/>
      <field name="UnderlyingCountryOfIssue" required="N"/>
      <field name="UnderlyingStateOrProvinceOfIssue" required="N"/>
      <field name="UnderlyingLocaleOfIssue" required="N"/>
      <field name="UnderlyingRedemptionDate" required="N"/>
      <field name="UnderlyingStrikePrice" required="N"/>
      <field name="UnderlyingStrikeCurrency" required="N"/>
      <field name="UnderlyingOptAttribute" required="N"/>
      <field name="UnderlyingContractMultiplier" required="N"/>
      <field name="UnderlyingCouponRate" required="N"/>
      <field name="UnderlyingSecurityExchange" required="N"/>
      <field name="UnderlyingIssuer" required="N"/>
      <field name="EncodedUnderlyingIssuerLen" required="N"/>
      <field name="EncodedUnderlyingIssuer" required="N"/>
      <field name="UnderlyingSecurityDesc" required="N"/>
      <field name="EncodedUnderlyingSecurityDescLen" required="N"/>
      <field name="EncodedUnderlyingSecurityDesc" required="N"/>
      <field name="UnderlyingCPProgram" required="N"/>
      <field name="UnderlyingCPRegType" required="N"/>
      <field name="UnderlyingCurrency" required="N"/>
      <field name="UnderlyingQty" required="N"/>
      <field name="UnderlyingPx" required="N"/>
      <field name="UnderlyingDirtyPrice" required="N"/>
      <field name="UnderlyingEndPrice" required="N"/>
      <field name="UnderlyingStartValue" required="N"/>
      <field name="UnderlyingCurrentValue" required="N"/>
      <field name="UnderlyingEndValue" required="N"/>
      <component name="UnderlyingStipulations" required="N"/>
    </component>
    <component name="Stipulations">
      <group name="NoStipulations" required="N">
        <field name="StipulationType" required="N"/>
        <field name="StipulationValue" required="N"/>
      </group>
    </component>
    <component name="SpreadOrBenchmarkCurveData">
      <field name="Spread" required="N"/>
      <field name="BenchmarkCurveCurrency" required="N"/>
      <field name="BenchmarkCurveName" required="N"/>
      <field name="BenchmarkCurvePoint" required="N"/>
      <field name="BenchmarkPrice" required="N"/>
      <field name="BenchmarkPriceType" required="N"/>
      <field name="BenchmarkSecurityID" required="N"/>
      <field name="BenchmarkSecurityIDSource" required="N"/>
    </component>
    <component name="YieldData">
      <field name="YieldType" required="N"/>
      <field name="Yield" required="N"/>
      <field name="YieldCalcDate" required="N"/>
      <field name="YieldRedemptionDate" required="N"/>
      <field name="YieldRedemptionPrice" required="N"/>
      <field name="YieldRedemptionPriceType" required="N"/>
    </component>
    <component name="CommissionData">
      <field name="Commission" required="N"/>
      <field name="CommType" required="N"/>
      <field name="CommCurrency" required="N"/>
      <field name="FundRenewWaiv" required="N"/>
    </component>
    <component name="PegInstructions">
      <field name="PegOffsetValue" required="N"/>
      <field name="PegMoveType" required="N"/>
      <field name="PegOffsetType" required="N"/>
      <field name="PegLimitType" required="N"/>
      <field name="PegRoundDirection" required="N"/>
      <field name="PegScope" required="N"/>
    </component>
    <component name="DiscretionInstructions">
      <field name="DiscretionInst" required="N"/>
      <field name="DiscretionOffsetValue" required="N"/>
      <field name="DiscretionMoveType" required="N"/>
      <field name="DiscretionOffsetType" required="N"/>
      <field name="DiscretionLimitType" required="N"/>
      <field name="DiscretionRoundDirection" required="N"/>
      <field name="DiscretionScope" required="N"/>
    </component>
    <component name="UnderlyingStipulations">
      <group name="NoUnderlyingStips" required="N">
        <field name="UnderlyingStipType" required="N"/>
        <field name="UnderlyingStipValue" required="N"/>
      </group>
    </component>
  </components>
  <fields>
    <field number="1" name="Account" type="STRING"/>
    <field number="6" name="AvgPx" type="PRICE"/>
    <field number="7" name="BeginSeqNo" type="SEQNUM"/>
    <field number="8" name="BeginString" type="STRING"/>
    <field number="9" name="BodyLength" type="LENGTH"/>
    <field number="10" name="CheckSum" type="STRING"/>
    <field number="11" name="ClOrdID" type="STRING"/>
    <field number="12" name="Commission" type="AMT"/>
    <field number="13" name="CommType" type="CHAR"/>
    <field number="14" name="CumQty" type="QTY"/>
    <field number="15" name="Currency" type="CURRENCY" refusedValues="*">
      <value enum="USD" description="US_DOLLAR"/>
    </field>
    <field number="16" name="EndSeqNo" type="SEQNUM"/>
    <field number="17" name="ExecID" type="STRING"/>
    <field number="18" name="ExecInst" type="MULTIPLEVALUESTRING"
      refusedValues="1 2 3 4 5 7 8 9 0 A B C D E F G H I J K L M N O P Q R S T U V W X Y Z a b c d e">
      <value enum="6" description="PARTICIPATE_DONT_INITIATE"/>
    </field>
    <field number="19" name="ExecRefID" type="STRING"/>
    <field number="21" name="HandlInst" type="CHAR">
      <value enum="1" description="AUTOMATED_EXECUTION_ORDER_PRIVATE"/>
      <value enum="2" description="AUTOMATED_EXECUTION_ORDER_PUBLIC"/>
      <value enum="3" description="MANUAL_ORDER"/>
    </field>
    <field number="22" name="SecurityIDSource" type="STRING" refusedValues="1 2 3 4 5 6 7 9 A B C D E F G H I J">
      <value enum="8" description="EXCHANGE_SYMBOL"/>
    </field>
    <field number="23" name="IOIID" type="STRING"/>
    <field number="31" name="LastPx" type="PRICE"/>
    <field number="32" name="LastQty" type="QTY"/>
    <field number="33" name="NoLinesOfText" type="NUMINGROUP"/>
    <field number="34" name="MsgSeqNum" type="SEQNUM"/>
    <field number="35" name="MsgType" type="STRING"/>
    <field number="36" name="NewSeqNo" type="SEQNUM"/>
    <field number="37" name="OrderID" type="STRING"/>
    <field number="38" name="OrderQty" type="QTY"/>
    <field number="39" name="OrdStatus" type="CHAR">
      <value enum="0" description="NEW"/>
      <value enum="1" description="PARTIALLY_FILLED"/>
      <value enum="2" description="FILLED"/>
      <value enum="4" description="CANCELED"/>
      <value enum="8" description="REJECTED"/>
      <value enum="A" description="PENDING_NEW"/>
      <value enum="C" description="EXPIRED"/>
    </field>
    <field number="40" name="OrdType" type="CHAR" refusedValues="3 4 5 6 7 8 9 A B C D E F G H I J K L M P">
      <value enum="1" description="MARKET"/>
      <value enum="2" description="LIMIT"/>
    </field>
    <field number="41" name="OrigClOrdID" type="STRING"/>
    <field number="43" name="PossDupFlag" type="BOOLEAN"/>
    <field number="44" name="Price" type="PRICE"/>
    <field number="45" name="RefSeqNum" type="SEQNUM"/>
    <field number="48" name="SecurityID" type="STRING"/>
    <field number="49" name="SenderCompID" type="STRING"/>
    <field number="50" name="SenderSubID" type="STRING"/>
    <field number="52" name="SendingTime" type="UTCTIMESTAMP"/>
    <field number="54" name="Side" type="CHAR" refusedValues="3 4 7 8 9 A B C D E F G">
      <value enum="1" description="BUY"/>
      <value enum="2" description="SELL"/>
      <value enum="3" description="BUY_MINUS"/>
      <value enum="4" description="SELL_PLUS"/>
      <value enum="5" description="SELL_SHORT"/>
      <value enum="6" description="SELL_SHORT_EXEMPT"/>
      <value enum="7" description="UNDISCLOSED"/>
      <value enum="8" description="CROSS"/>
      <value enum="9" description="CROSS_SHORT"/>
      <value enum="A" description="CROSS_SHORT_EXEMPT"/>
      <value enum="B" description="AS_DEFINED"/>
      <value enum="C" description="OPPOSITE"/>
      <value enum="D" description="SUBSCRIBE"/>
      <value enum="E" description="REDEEM"/>
      <value enum="F" description="LEND"/>
      <value enum="G" description="BORROW"/>
    </field>
    <field number="55" name="Symbol" type="STRING"/>
    <field number="56" name="TargetCompID" type="STRING"/>
    <field number="57" name="TargetSubID" type="STRING"/>
    <field number="58" name="Text" type="STRING"/>
    <field number="59" name="TimeInForce" type="CHAR" refusedValues="1 5 6">
      <value enum="0" description="DAY"/>
      <value enum="2" description="AT_THE_OPENING"/>
      <value enum="3" description="IMMEDIATE_OR_CANCEL"/>
      <value enum="4" description="FILL_OR_KILL"/>
      <value enum="7" description="AT_THE_CLOSE"/>
    </field>
    <field number="60" name="TransactTime" type="UTCTIMESTAMP"/>
    <field number="63" name="SettlType" type="CHAR" refusedValues="1 2 3 4 5 6 7 8 9">
      <value enum="0" description="REGULAR"/>
    </field>
    <field number="64" name="SettlDate" type="LOCALMKTDATE"/>
    <field number="65" name="SymbolSfx" type="STRING"/>
    <field number="66" name="ListID" type="STRING"/>
    <field number="70" name="AllocID" type="STRING"/>
    <field number="75" name="TradeDate" type="LOCALMKTDATE"/>
    <field number="77" name="PositionEffect" type="CHAR">
      <value enum="O" description="OPEN"/>
      <value enum="C" description="CLOSE"/>
      <value enum="R" description="ROLLED"/>
      <value enum="F" description="FIFO"/>
    </field>
    <field number="78" name="NoAllocs" type="NUMINGROUP"/>
    <field number="79" name="AllocAccount" type="STRING"/>
    <field number="80" name="AllocQty" type="QTY"/>
    <field number="81" name="ProcessCode" type="CHAR" refusedValues="1 2 3 4 5 6">
      <value enum="0" description="REGULAR"/>
    </field>
    <field number="89" name="Signature" type="DATA"/>
    <field number="90" name="SecureDataLen" type="LENGTH"/>
    <field number="91" name="SecureData" type="DATA"/>
    <field number="93" name="SignatureLength" type="LENGTH"/>
    <field number="95" name="RawDataLength" type="LENGTH"/>
    <field number="96" name="RawData" type="DATA"/>
    <field number="97" name="PossResend" type="BOOLEAN"/>
    <field number="98" name="EncryptMethod" type="INT">
      <value enum="0" description="NONE"/>
    </field>
    <field number="99" name="StopPx" type="PRICE"/>
    <field number="100" name="ExDestination" type="EXCHANGE" refusedValues="*">
      <value enum="WEX" description="THIS_EXCHANGE"/>
    </field>
    <field number="102" name="CxlRejReason" type="INT">
      <value enum="0" description="TOO_LATE_TO_CANCEL"/>
      <value enum="1" description="UNKNOWN_ORDER"/>
      <value enum="6" description="DUPLICATE_CLORDID_RECEIVED"/>
      <value enum="99" description="OTHER"/>
    </field>
    <field number="103" name="OrdRejReason" type="INT">
      <value enum="1" description="UNKNOWN_SYMBOL"/>
      <value enum="2" description="EXCHANGE_CLOSED"/>
      <value enum="3" description="ORDER_EXCEEDS_LIMIT"/>
      <value enum="5" description="UNKNOWN_ORDER"/>
      <value enum="6" description="DUPLICATE_ORDER"/>
      <value enum="11" description="UNSUPPORTED_ORDER_CHARACTERISTIC"/>
      <value enum="13" description="INCORRECT_QUANTITY"/>
      <value enum="99" description="OTHER"/>
    </field>
    <field number="106" name="Issuer" type="STRING"/>
    <field number="107" name="SecurityDesc" type="STRING"/>
    <field number="108" name="HeartBtInt" type="INT"/>
    <field number="110" name="MinQty" type="QTY"/>
    <field number="111" name="MaxFloor" type="QTY"/>
    <field number="112" name="TestReqID" type="STRING"/>
    <field number="114" name="LocateReqd" type="BOOLEAN" refusedValues="*">
      <value enum="N" description="NO"/>
    </field>
    <field number="115" name="OnBehalfOfCompID" type="STRING"/>
    <field number="116" name="OnBehalfOfSubID" type="STRING"/>
    <field number="117" name="QuoteID" type="STRING"/>
    <field number="120" name="SettlCurrency" type="CURRENCY" refusedValues="*">
      <value enum="USD" description="US_DOLLAR"/>
    </field>
    <field number="121" name="ForexReq" type="BOOLEAN" refusedValues="*">
      <value enum="N" description="NO"/>
    </field>
    <field number="122" name="OrigSendingTime" type="UTCTIMESTAMP"/>
    <field number="123" name="GapFillFlag" type="BOOLEAN"/>
    <field number="126" name="ExpireTime" type="UTCTIMESTAMP"/>
    <field number="128" name="DeliverToCompID" type="STRING"/>
    <field number="129" name="DeliverToSubID" type="STRING"/>
    <field number="140" name="PrevClosePx" type="PRICE"/>
    <field number="141" name="ResetSeqNumFlag" type="BOOLEAN"/>
    <field number="142" name="SenderLocationID" type="STRING"/>
    <field number="143" name="TargetLocationID" type="STRING"/>
    <field number="144" name="OnBehalfOfLocationID" type="STRING"/>
    <field number="145" name="DeliverToLocationID" type="STRING"/>
    <field number="146" name="NoRelatedSym" type="NUMINGROUP"/>
    <field number="148" name="Headline" type="STRING"/>
    <field number="150" name="ExecType" type="CHAR">
      <value enum="0" description="NEW"/>
      <value enum="4" description="CANCELED"/>
      <value enum="5" description="REPLACED"/>
      <value enum="8" description="REJECTED"/>
      <value enum="C" description="EXPIRED"/>
      <value enum="D" description="RESTATED"/>
      <value enum="F" description="TRADE"/>
      <value enum="H" description="TRADE_CANCEL"/>
      <value enum="I" description="ORDER_STATUS"/>
    </field>
    <field number="151" name="LeavesQty" type="QTY"/>
    <field number="152" name="CashOrderQty" type="QTY"/>
    <field number="167" name="SecurityType" type="STRING"
      refusedValues="? ABS AMENDED AN BA BN BOX BRADY BRIDGE BUYSELL CB CD CL CMBS CMO COFO COFP CORP CP CPP DEFLTED
        DINP DN DUAL EUCD EUCORP EUCP EUSOV EUSUPRA FAC FADN FOR FORWARD FUT GO IET LOFC LQN MATURED MBS MF MIO MLEG
        MPO MPP MPT MT MTN NONE ONITE OPT PEF PFAND PN PS PZFJ RAN REPLACD REPO RETIRED REV RVLV RVLVTRM SECLOAN
        SECPLEDGE SPCLA SPCLO SPCLT STN STRUCT SUPRA SWING TAN TAXA TBA TBILL TBOND TCAL TD TECP TERM TINT TIPS TNOTE
        TPRN TRAN VRDN WAR WITHDRN XCN XLINKD YANK YCD">
      <value enum="CS" description="COMMON_STOCK"/>
    </field>
    <field number="168" name="EffectiveTime" type="UTCTIMESTAMP"/>
    <field number="192" name="OrderQty2" type="QTY"/>
    <field number="193" name="SettlDate2" type="LOCALMKTDATE"/>
    <field number="198" name="SecondaryOrderID" type="STRING"/>
    <field number="200" name="MaturityMonthYear" type="MONTHYEAR"/>
    <field number="201" name="PutOrCall" type="INT"/>
    <field number="202" name="StrikePrice" type="PRICE"/>
    <field number="203" name="CoveredOrUncovered" type="INT"/>
    <field number="206" name="OptAttribute" type="CHAR"/>
    <field number="207" name="SecurityExchange" type="EXCHANGE" refusedValues="*">
      <value enum="WEX" description="THIS_EXCHANGE"/>
    </field>
    <field number="210" name="MaxShow" type="QTY"/>
    <field number="211" name="PegOffsetValue" type="FLOAT"/>
    <field number="212" name="XmlDataLen" type="LENGTH"/>
    <field number="213" name="XmlData" type="DATA"/>
    <field number="218" name="Spread" type="PRICEOFFSET"/>
    <field number="220" name="BenchmarkCurveCurrency" type="CURRENCY"/>
    <field number="221" name="BenchmarkCurveName" type="STRING"/>
    <field number="222" name="BenchmarkCurvePoint" type="STRING"/>
    <field number="223" name="CouponRate" type="PERCENTAGE"/>
    <field number="224" name="CouponPaymentDate" type="LOCALMKTDATE"/>
    <field number="225" name="IssueDate" type="LOCALMKTDATE"/>
    <field number="226" name="RepurchaseTerm" type="INT"/>
    <field number="227" name="RepurchaseRate" type="PERCENTAGE"/>
    <field number="228" name="Factor" type="FLOAT"/>
    <field number="229" name="TradeOriginationDate" type="LOCALMKTDATE"/>
    <field number="231" name="ContractMultiplier" type="FLOAT"/>
    <field number="232" name="NoStipulations" type="NUMINGROUP"/>
    <field number="233" name="StipulationType" type="STRING"/>
    <field number="234" name="StipulationValue" type="STRING"/>
    <field number="235" name="YieldType" type="STRING"/>
    <field number="236" name="Yield" type="PERCENTAGE"/>
    <field number="239" name="RepoCollateralSecurityType" type="STRING"/>
    <field number="240" name="RedemptionDate" type="LOCALMKTDATE"/>
    <field number="241" name="UnderlyingCouponPaymentDate" type="LOCALMKTDATE"/>
    <field number="242" name="UnderlyingIssueDate" type="LOCALMKTDATE"/>
    <field number="243" name="UnderlyingRepoCollateralSecurityType" type="STRING"/>
    <field number="244" name="UnderlyingRepurchaseTerm" type="INT"/>
    <field number="245" name="UnderlyingRepurchaseRate" type="PERCENTAGE"/>
    <field number="246" name="UnderlyingFactor" type="FLOAT"/>
    <field number="247" name="UnderlyingRedemptionDate" type="LOCALMKTDATE"/>
    <field number="255" name="CreditRating" type="STRING"/>
    <field number="256" name="UnderlyingCreditRating" type="STRING"/>
    <field number="263" name="SubscriptionRequestType" type="CHAR"/>
    <field number="305" name="UnderlyingSecurityIDSource" type="STRING"/>
    <field number="306" name="UnderlyingIssuer" type="STRING"/>
    <field number="307" name="UnderlyingSecurityDesc" type="STRING"/>
    <field number="308" name="UnderlyingSecurityExchange" type="EXCHANGE"/>
    <field number="309" name="UnderlyingSecurityID" type="STRING"/>
    <field number="310" name="UnderlyingSecurityType" type="STRING"/>
    <field number="311" name="UnderlyingSymbol" type="STRING"/>
    <field number="312" name="UnderlyingSymbolSfx" type="STRING"/>
    <field number="313" name="UnderlyingMaturityMonthYear" type="MONTHYEAR"/>
    <field number="315" name="UnderlyingPutOrCall" type="INT"/>
    <field number="316" name="UnderlyingStrikePrice" type="PRICE"/>
    <field number="317" name="UnderlyingOptAttribute" type="CHAR"/>
    <field number="318" name="UnderlyingCurrency" type="CURRENCY"/>
    <field number="320" name="SecurityReqID" type="STRING"/>
    <field number="322" name="SecurityResponseID" type="STRING"/>
    <field number="336" name="TradingSessionID" type="STRING"/>
    <field number="347" name="MessageEncoding" type="STRING"/>
    <field number="348" name="EncodedIssuerLen" type="LENGTH"/>
    <field number="349" name="EncodedIssuer" type="DATA"/>
    <field number="350" name="EncodedSecurityDescLen" type="LENGTH"/>
    <field number="351" name="EncodedSecurityDesc" type="DATA"/>
    <field number="352" name="EncodedListExecInstLen" type="LENGTH"/>
    <field number="353" name="EncodedListExecInst" type="DATA"/>
    <field number="354" name="EncodedTextLen" type="LENGTH"/>
    <field number="355" name="EncodedText" type="DATA"/>
    <field number="356" name="EncodedSubjectLen" type="LENGTH"/>
    <field number="357" name="EncodedSubject" type="DATA"/>
    <field number="358" name="EncodedHeadlineLen" type="LENGTH"/>
    <field number="359" name="EncodedHeadline" type="DATA"/>
    <field number="360" name="EncodedAllocTextLen" type="LENGTH"/>
    <field number="361" name="EncodedAllocText" type="DATA"/>
    <field number="362" name="EncodedUnderlyingIssuerLen" type="LENGTH"/>
    <field number="363" name="EncodedUnderlyingIssuer" type="DATA"/>
    <field number="364" name="EncodedUnderlyingSecurityDescLen" type="LENGTH"/>
    <field number="365" name="EncodedUnderlyingSecurityDesc" type="DATA"/>
    <field number="369" name="LastMsgSeqNumProcessed" type="SEQNUM"/>
    <field number="371" name="RefTagID" type="INT"/>
    <field number="372" name="RefMsgType" type="STRING"/>
    <field number="373" name="SessionRejectReason" type="INT">
      <value enum="0" description="INVALID_TAG_NUMBER"/>
      <value enum="1" description="REQUIRED_TAG_MISSING"/>
      <value enum="2" description="TAG_NOT_DEFINED_FOR_THIS_MESSAGE_TYPE"/>
      <value enum="4" description="TAG_SPECIFIED_WITHOUT_A_VALUE"/>
      <value enum="5" description="VALUE_IS_INCORRECT"/>
      <value enum="6" description="INCORRECT_DATA_FORMAT_FOR_VALUE"/>
      <value enum="9" description="COMPID_PROBLEM"/>
      <value enum="10" description="SENDINGTIME_ACCURACY_PROBLEM"/>
      <value enum="11" description="INVALID_MSGTYPE"/>
      <value enum="13" description="TAG_APPEARS_MORE_THAN_ONCE"/>
      <value enum="14" description="TAG_SPECIFIED_OUT_OF_REQUIRED_ORDER"/>
      <value enum="15" description="REPEATING_GROUP_FIELDS_OUT_OF_ORDER"/>
      <value enum="16" description="INCORRECT_NUMINGROUP_COUNT_FOR_REPEATING_GROUP"/>
    </field>
    <field number="375" name="ContraBroker" type="STRING"/>
    <field number="376" name="ComplianceID" type="STRING"/>
    <field number="377" name="SolicitedFlag" type="BOOLEAN"/>
    <field number="378" name="ExecRestatementReason" type="INT">
      <value enum="5" description="PARTIAL_DECLINE_OF_ORDERQTY"/>
    </field>
    <field number="379" name="BusinessRejectRefID" type="STRING"/>
    <field number="380" name="BusinessRejectReason" type="INT">
      <value enum="3" description="UNSUPPORTED_MESSAGE_TYPE"/>
      <value enum="6" description="NOT_AUTHORIZED"/>
    </field>
    <field number="382" name="NoContraBrokers" type="NUMINGROUP"/>
    <field number="383" name="MaxMessageSize" type="LENGTH"/>
    <field number="384" name="NoMsgTypes" type="NUMINGROUP"/>
    <field number="385" name="MsgDirection" type="CHAR"/>
    <field number="386" name="NoTradingSessions" type="NUMINGROUP"/>
    <field number="388" name="DiscretionInst" type="CHAR"/>
    <field number="389" name="DiscretionOffsetValue" type="FLOAT"/>
    <field number="423" name="PriceType" type="INT" refusedValues="1 3 4 5 6 7 8 9 10 11">
      <value enum="2" description="PER_UNIT"/>
    </field>
    <field number="427" name="GTBookingInst" type="INT"/>
    <field number="432" name="ExpireDate" type="LOCALMKTDATE"/>
    <field number="434" name="CxlRejResponseTo" type="CHAR">
      <value enum="1" description="ORDER_CANCEL_REQUEST"/>
      <value enum="2" description="ORDER_CANCEL_REPLACE_REQUEST"/>
    </field>
    <field number="435" name="UnderlyingCouponRate" type="PERCENTAGE"/>
    <field number="436" name="UnderlyingContractMultiplier" type="FLOAT"/>
    <field number="445" name="EncodedListStatusTextLen" type="LENGTH"/>
    <field number="446" name="EncodedListStatusText" type="DATA"/>
    <field number="447" name="PartyIDSource" type="CHAR"/>
    <field number="448" name="PartyID" type="STRING"/>
    <field number="452" name="PartyRole" type="INT"/>
    <field number="453" name="NoPartyIDs" type="NUMINGROUP"/>
    <field number="454" name="NoSecurityAltID" type="NUMINGROUP"/>
    <field number="455" name="SecurityAltID" type="STRING"/>
    <field number="456" name="SecurityAltIDSource" type="STRING"/>
    <field number="457" name="NoUnderlyingSecurityAltID" type="NUMINGROUP"/>
    <field number="458" name="UnderlyingSecurityAltID" type="STRING"/>
    <field number="459" name="UnderlyingSecurityAltIDSource" type="STRING"/>
    <field number="460" name="Product" type="INT" refusedValues="1 2 3 4 6 7 8 9 10 11 12 13">
      <value enum="5" description="EQUITY"/>
    </field>
    <field number="461" name="CFICode" type="STRING"/>
    <field number="462" name="UnderlyingProduct" type="INT"/>
    <field number="463" name="UnderlyingCFICode" type="STRING"/>
    <field number="464" name="TestMessageIndicator" type="BOOLEAN" refusedValues="*">
      <value enum="N" description="NO"/>
    </field>
    <field number="467" name="IndividualAllocID" type="STRING"/>
    <field number="468" name="RoundingDirection" type="CHAR"/>
    <field number="469" name="RoundingModulus" type="FLOAT"/>
    <field number="470" name="CountryOfIssue" type="COUNTRY"/>
    <field number="471" name="StateOrProvinceOfIssue" type="STRING"/>
    <field number="472" name="LocaleOfIssue" type="STRING"/>
    <field number="479" name="CommCurrency" type="CURRENCY"/>
    <field number="480" name="CancellationRights" type="CHAR"/>
    <field number="481" name="MoneyLaunderingStatus" type="CHAR"/>
    <field number="494" name="Designation" type="STRING"/>
    <field number="497" name="FundRenewWaiv" type="CHAR"/>
    <field number="513" name="RegistID" type="STRING"/>
    <field number="516" name="OrderPercent" type="PERCENTAGE"/>
    <field number="523" name="PartySubID" type="STRING"/>
    <field number="524" name="NestedPartyID" type="STRING"/>
    <field number="525" name="NestedPartyIDSource" type="CHAR"/>
    <field number="526" name="SecondaryClOrdID" type="STRING"/>
    <field number="527" name="SecondaryExecID" type="STRING"/>
    <field number="528" name="OrderCapacity" type="CHAR">
      <value enum="A" description="AGENCY"/>
      <value enum="G" description="PROPRIETARY"/>
      <value enum="I" description="INDIVIDUAL"/>
      <value enum="P" description="PRINCIPAL"/>
      <value enum="R" description="RISKLESS_PRINCIPAL"/>
      <value enum="W" description="AGENT_FOR_OTHER_MEMBER"/>
    </field>
    <field number="529" name="OrderRestrictions" type="MULTIPLEVALUESTRING">
      <value enum="1" description="PROGRAM_TRADE"/>
      <value enum="2" description="INDEX_ARBITRAGE"/>
      <value enum="3" description="NON_INDEX_ARBITRAGE"/>
      <value enum="4" description="COMPETING_MARKET_MAKER"/>
      <value enum="5" description="ACTING_AS_MARKET_MAKER_OR_SPECIALIST_IN_THE_SECURITY"/>
      <value enum="6" description="ACTING_AS_MARKET_MAKER_OR_SPECIALIST_IN_THE_UNDERLYING_SECURITY_OF_A_D"/>
      <value enum="7" description="FOREIGN_ENTITY"/>
      <value enum="8" description="EXTERNAL_MARKET_PARTICIPANT"/>
      <value enum="9" description="EXTERNAL_INTER_CONNECTED_MARKET_LINKAGE"/>
      <value enum="A" description="RISKLESS_ARBITRAGE"/>
    </field>
    <field number="530" name="MassCancelRequestType" type="CHAR">
      <value enum="1" description="CANCEL_ORDERS_FOR_A_SECURITY"/>
      <value enum="7" description="CANCEL_ALL_ORDERS"/>
    </field>
    <field number="531" name="MassCancelResponse" type="CHAR">
      <value enum="0" description="CANCEL_REQUEST_REJECTED"/>
      <value enum="1" description="CANCEL_ORDERS_FOR_A_SECURITY"/>
      <value enum="7" description="CANCEL_ALL_ORDERS"/>
    </field>
    <field number="532" name="MassCancelRejectReason" type="CHAR">
      <value enum="0" description="MASS_CANCEL_NOT_SUPPORTED"/>
      <value enum="1" description="INVALID_OR_UNKNOWN_SECURITY"/>
    </field>
    <field number="533" name="TotalAffectedOrders" type="INT"/>
    <field number="538" name="NestedPartyRole" type="INT"/>
    <field number="539" name="NoNestedPartyIDs" type="NUMINGROUP"/>
    <field number="541" name="MaturityDate" type="LOCALMKTDATE"/>
    <field number="542" name="UnderlyingMaturityDate" type="LOCALMKTDATE"/>
    <field number="543" name="InstrRegistry" type="STRING"/>
    <field number="544" name="CashMargin" type="CHAR">
      <value enum="1" description="CASH"/>
      <value enum="2" description="MARGIN_OPEN"/>
      <value enum="3" description="MARGIN_CLOSE"/>
    </field>
    <field number="545" name="NestedPartySubID" type="STRING"/>
    <field number="553" name="Username" type="STRING"/>
    <field number="554" name="Password" type="STRING"/>
    <field number="559" name="SecurityListRequestType" type="INT"/>
    <field number="560" name="SecurityRequestResult" type="INT"/>
    <field number="581" name="AccountType" type="INT">
      <value enum="1" description="ACCOUNT_IS_CARRIED_ON_CUSTOMER_SIDE_OF_BOOKS"/>
      <value enum="2" description="ACCOUNT_IS_CARRIED_ON_NON_CUSTOMER_SIDE_OF_BOOKS"/>
      <value enum="3" description="HOUSE_TRADER"/>
      <value enum="4" description="FLOOR_TRADER"/>
      <value enum="6" description="ACCOUNT_IS_CARRIED_ON_NON_CUSTOMER_SIDE_OF_BOOKS_AND_IS_CROSS_MARGINED"/>
      <value enum="7" description="ACCOUNT_IS_HOUSE_TRADER_AND_IS_CROSS_MARGINED"/>
      <value enum="8" description="JOINT_BACKOFFICE_ACCOUNT"/>
    </field>
    <field number="582" name="CustOrderCapacity" type="INT">
      <value enum="1" description="MEMBER_TRADING_FOR_THEIR_OWN_ACCOUNT"/>
      <value enum="2" description="CLEARING_FIRM_TRADING_FOR_ITS_PROPRIETARY_ACCOUNT"/>
      <value enum="3" description="MEMBER_TRADING_FOR_ANOTHER_MEMBER"/>
      <value enum="4" description="ALL_OTHER"/>
    </field>
    <field number="583" name="ClOrdLinkID" type="STRING"/>
    <field number="584" name="MassStatusReqID" type="STRING"/>
    <field number="585" name="MassStatusReqType" type="INT"/>
    <field number="586" name="OrigOrdModTime" type="UTCTIMESTAMP"/>
    <field number="589" name="DayBookingInst" type="CHAR"/>
    <field number="590" name="BookingUnit" type="CHAR"/>
    <field number="591" name="PreallocMethod" type="CHAR"/>
    <field number="592" name="UnderlyingCountryOfIssue" type="COUNTRY"/>
    <field number="593" name="UnderlyingStateOrProvinceOfIssue" type="STRING"/>
    <field number="594" name="UnderlyingLocaleOfIssue" type="STRING"/>
    <field number="595" name="UnderlyingInstrRegistry" type="STRING"/>
    <field number="618" name="EncodedLegIssuerLen" type="LENGTH"/>
    <field number="619" name="EncodedLegIssuer" type="DATA"/>
    <field number="621" name="EncodedLegSecurityDescLen" type="LENGTH"/>
    <field number="622" name="EncodedLegSecurityDesc" type="DATA"/>
    <field number="625" name="TradingSessionSubID" type="STRING"/>
    <field number="627" name="NoHops" type="NUMINGROUP"/>
    <field number="628" name="HopCompID" type="STRING"/>
    <field number="629" name="HopSendingTime" type="UTCTIMESTAMP"/>
    <field number="630" name="HopRefID" type="SEQNUM"/>
    <field number="635" name="ClearingFeeIndicator" type="STRING"/>
    <field number="640" name="Price2" type="PRICE"/>
    <field number="660" name="AcctIDSource" type="INT"/>
    <field number="661" name="AllocAcctIDSource" type="INT"/>
    <field number="662" name="BenchmarkPrice" type="PRICE"/>
    <field number="663" name="BenchmarkPriceType" type="INT"/>
    <field number="667" name="ContractSettlMonth" type="MONTHYEAR"/>
    <field number="691" name="Pool" type="STRING"/>
    <field number="696" name="YieldRedemptionDate" type="LOCALMKTDATE"/>
    <field number="697" name="YieldRedemptionPrice" type="PRICE"/>
    <field number="698" name="YieldRedemptionPriceType" type="INT"/>
    <field number="699" name="BenchmarkSecurityID" type="STRING"/>
    <field number="701" name="YieldCalcDate" type="LOCALMKTDATE"/>
    <field number="711" name="NoUnderlyings" type="NUMINGROUP"/>
    <field number="736" name="AllocSettlCurrency" type="CURRENCY"/>
    <field number="761" name="BenchmarkSecurityIDSource" type="STRING"/>
    <field number="762" name="SecuritySubType" type="STRING"/>
    <field number="763" name="UnderlyingSecuritySubType" type="STRING"/>
    <field number="775" name="BookingType" type="INT" refusedValues="1 2">
      <value enum="0" description="REGULAR_BOOKING"/>
    </field>
    <field number="788" name="TerminationType" type="INT"/>
    <field number="789" name="NextExpectedMsgSeqNum" type="SEQNUM"/>
    <field number="790" name="OrdStatusReqID" type="STRING"/>
    <field number="797" name="CopyMsgIndicator" type="BOOLEAN"/>
    <field number="802" name="NoPartySubIDs" type="NUMINGROUP"/>
    <field number="803" name="PartySubIDType" type="INT"/>
    <field number="804" name="NoNestedPartySubIDs" type="NUMINGROUP"/>
    <field number="805" name="NestedPartySubIDType" type="INT"/>
    <field number="810" name="UnderlyingPx" type="PRICE"/>
    <field number="835" name="PegMoveType" type="INT"/>
    <field number="836" name="PegOffsetType" type="INT"/>
    <field number="837" name="PegLimitType" type="INT"/>
    <field number="838" name="PegRoundDirection" type="INT"/>
    <field number="840" name="PegScope" type="INT"/>
    <field number="841" name="DiscretionMoveType" type="INT"/>
    <field number="842" name="DiscretionOffsetType" type="INT"/>
    <field number="843" name="DiscretionLimitType" type="INT"/>
    <field number="844" name="DiscretionRoundDirection" type="INT"/>
    <field number="846" name="DiscretionScope" type="INT"/>
    <field number="847" name="TargetStrategy" type="INT"/>
    <field number="848" name="TargetStrategyParameters" type="STRING"/>
    <field number="849" name="ParticipationRate" type="PERCENTAGE"/>
    <field number="851" name="LastLiquidityInd" type="INT">
      <value enum="1" description="ADDED_LIQUIDITY"/>
      <value enum="2" description="REMOVED_LIQUIDITY"/>
    </field>
    <field number="854" name="QtyType" type="INT" refusedValues="1">
      <value enum="0" description="UNITS"/>
    </field>
    <field number="864" name="NoEvents" type="NUMINGROUP"/>
    <field number="865" name="EventType" type="INT"/>
    <field number="866" name="EventDate" type="LOCALMKTDATE"/>
    <field number="867" name="EventPx" type="PRICE"/>
    <field number="868" name="EventText" type="STRING"/>
    <field number="873" name="DatedDate" type="LOCALMKTDATE"/>
    <field number="874" name="InterestAccrualDate" type="LOCALMKTDATE"/>
    <field number="875" name="CPProgram" type="INT"/>
    <field number="876" name="CPRegType" type="STRING"/>
    <field number="877" name="UnderlyingCPProgram" type="STRING"/>
    <field number="878" name="UnderlyingCPRegType" type="STRING"/>
    <field number="879" name="UnderlyingQty" type="QTY"/>
    <field number="882" name="UnderlyingDirtyPrice" type="PRICE"/>
    <field number="883" name="UnderlyingEndPrice" type="PRICE"/>
    <field number="884" name="UnderlyingStartValue" type="AMT"/>
    <field number="885" name="UnderlyingCurrentValue" type="AMT"/>
    <field number="886" name="UnderlyingEndValue" type="AMT"/>
    <field number="887" name="NoUnderlyingStips" type="NUMINGROUP"/>
    <field number="888" name="UnderlyingStipType" type="STRING"/>
    <field number="889" name="UnderlyingStipValue" type="STRING"/>
    <field number="893" name="LastFragment" type="BOOLEAN"/>
    <field number="898" name="MarginRatio" type="PERCENTAGE"/>
    <field number="912" name="LastRptRequested" type="BOOLEAN"/>
    <field number="913" name="AgreementDesc" type="STRING"/>
    <field number="914" name="AgreementID" type="STRING"/>
    <field number="915" name="AgreementDate" type="LOCALMKTDATE"/>
    <field number="916" name="StartDate" type="LOCALMKTDATE"/>
    <field number="917" name="EndDate" type="LOCALMKTDATE"/>
    <field number="918" name="AgreementCurrency" type="CURRENCY"/>
    <field number="919" name="DeliveryType" type="INT"/>
    <field number="941" name="UnderlyingStrikeCurrency" type="CURRENCY"/>
    <field number="947" name="StrikeCurrency" type="CURRENCY"/>
    <field number="5001" name="SymbolSequence" type="STRING"/>
    <field number="5002" name="ReasonCode" type="INT"/>
    <field number="5003" name="QueuedMicros" type="INT"/>
    <field number="5004" name="NativeOrderID" type="STRING"/>
    <field number="5005" name="SelfTradePrevention" type="INT">
      <value enum="0" description="MEMBER_DEFAULT"/>
      <value enum="1" description="CANCEL_NEWEST"/>
      <value enum="2" description="CANCEL_OLDEST"/>
      <value enum="3" description="CANCEL_BOTH"/>
    </field>
    <field number="5006" name="CancelOnDisconnectMs" type="INT"/>
    <field number="5007" name="ReportContraMember" type="BOOLEAN"/>
    <field number="5008" name="ReferencePrice" type="PRICE"/>
    <field number="5009" name="TickSize" type="PRICE"/>
    <field number="5010" name="CollarBasisPoints" type="INT"/>
    <field number="5011" name="LuldTier" type="INT"/>
    <field number="5012" name="CancelAllSessions" type="BOOLEAN"/>
  </fields>
</fix>
