<?xml version="1.0" encoding="UTF-8"?>
<!-- What a FIX gateway journals and stores; see docs/fix-gateway.md. Message types 200 to 229. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
  package="com.wakefield.wex.protocol.codec" id="20" version="5" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>

  <types>
    <type name="ClOrdId" primitiveType="char" length="36" characterEncoding="ISO-8859-1"/>
    <type name="FixMsgType" primitiveType="char" length="4" characterEncoding="ISO-8859-1"/>
    <type name="FixText" primitiveType="char" length="160" characterEncoding="ISO-8859-1"/>

    <composite name="FixOrder" description="The state of an order. Its char fields hold FIX values.">
      <type name="symbol" primitiveType="int64"/>
      <type name="firstOrderId" primitiveType="int64" description="0 if the order was never forwarded."/>
      <type name="orderId" primitiveType="int64"/>
      <type name="firstExchangeOrderId" primitiveType="int64"/>
      <type name="exchangeOrderId" primitiveType="int64"/>
      <type name="filledNotional" primitiveType="int64" description="In units of $0.0001."/>
      <type name="session" primitiveType="int32"/>
      <type name="price" primitiveType="int32"/>
      <type name="quantity" primitiveType="int32"/>
      <type name="filledQuantity" primitiveType="int32"/>
      <type name="leavesQuantity" primitiveType="int32"/>
      <type name="clOrdId" primitiveType="char" length="36" characterEncoding="ISO-8859-1"/>
      <type name="side" primitiveType="char"/>
      <type name="timeInForce" primitiveType="char" description="0 if unknown."/>
      <type name="status" primitiveType="char"/>
    </composite>
  </types>

  <sbe:message name="FixStartDayInput" id="200" description="The first input of a journal.">
    <field name="hashSeed" id="1" type="int64"/>
    <field name="tradingDay" id="2" type="int32"/>
    <field name="maxClOrdIdCount" id="3" type="int32"/>
    <field name="formatVersion" id="4" type="uint16"/>
    <field name="partitionCount" id="5" type="uint16"/>
    <field name="shard" id="6" type="uint16"/>
    <field name="shardCount" id="7" type="uint16"/>
    <field name="followsLostJournal" id="8" type="BooleanType" sinceVersion="3"
      description="The operator has stated that the shard had another journal on this day."/>
    <field name="dayStartNs" id="9" type="OptionalInt64" sinceVersion="4" description="If not this entry's timestamp."/>
  </sbe:message>

  <sbe:message name="FixAccountInput" id="201" description="Creates a session. No effect if it exists.">
    <field name="memberId" id="1" type="int64"/>
    <field name="session" id="2" type="int32"/>
    <field name="dropCopy" id="3" type="BooleanType"/>
  </sbe:message>

  <sbe:message name="FixLinkInput" id="202" description="Takes a session's next native login number.">
    <field name="session" id="1" type="int32"/>
    <field name="usedLoginNumber" id="2" type="int32" description="From a gateway's LoginRejected, or 0."/>
  </sbe:message>

  <sbe:message name="FixSessionInput" id="203" description="The optional payload is a FixSessionMessage frame to send.">
    <field name="nextInboundSeqNum" id="1" type="int64"/>
    <field name="session" id="2" type="int32"/>
  </sbe:message>

  <sbe:message name="FixRequestInput" id="204" description="An application message from a member. The payload is its attributes.">
    <field name="msgSeqNum" id="1" type="int64"/>
    <field name="request" id="2" type="Request" description="The state machine assigns its IDs."/>
    <field name="msgType" id="3" type="char"/>
    <field name="side" id="4" type="char"/>
    <field name="timeInForce" id="5" type="char"/>
    <field name="session" id="6" type="int32"/>
    <field name="clOrdId" id="7" type="ClOrdId" description="OrdStatusReqID in a status request."/>
    <field name="targetClOrdId" id="8" type="ClOrdId" description="Of a cancel, replace or status request."/>
    <field name="refusalReason" id="9" type="uint8" description="Why the primary refuses the request, or 0."/>
    <field name="possResend" id="10" type="BooleanType"/>
    <field name="memberTimeMs" id="11" type="OptionalInt64" sinceVersion="2"
      description="By the member's clock, when it sent a cancel, or created an order that has PossResend."/>
    <field name="refusedTag" id="12" type="OptionalUint16" sinceVersion="2" description="The cause of refusalReason."/>
    <field name="statedFlags" id="13" type="OptionalUint8" sinceVersion="2"
      description="The bits of the request's flags for which the message has a field."/>
    <field name="targetOrderId" id="14" type="OptionalInt64" sinceVersion="3" description="The OrderID of a cancel."/>
    <field name="precedesReplay" id="15" type="BooleanType" sinceVersion="3"
      description="The journal may lack the session's earlier reports from the partition of the request's symbol."/>
    <field name="routeNumber" id="16" type="OptionalUint16" sinceVersion="4" description="See FixRouteInput."/>
  </sbe:message>

  <sbe:message name="FixReportInput" id="205" description="The payload is a Report frame.">
    <field name="session" id="1" type="int32" description="The receiver, which may be a drop copy."/>
  </sbe:message>

  <sbe:message name="FixSegmentsInput" id="221" sinceVersion="4" description="The payload is a StreamSegments or FixFirstRestart frame.">
    <field name="session" id="1" type="int32" description="The receiver, which may be a drop copy."/>
  </sbe:message>

  <sbe:message name="FixCaughtUpInput" id="206" description="All outcomes of earlier native logins precede this input.">
    <field name="firstRequestId" id="1" type="int64" description="Of the current login."/>
    <field name="session" id="2" type="int32"/>
  </sbe:message>

  <sbe:message name="FixDisconnectInput" id="207" description="The grace period has ended: cancels a session's orders.">
    <field name="session" id="1" type="int32"/>
  </sbe:message>

  <sbe:message name="FixLogoffInput" id="208" description="A session has no connection: starts or continues its grace period.">
    <field name="session" id="1" type="int32"/>
    <field name="elapsedNs" id="2" type="OptionalInt64" sinceVersion="5" description="Of the period, in monotonic time."/>
  </sbe:message>

  <sbe:message name="FixUpgradeInput" id="209" description="Changes the rules for the inputs that follow.">
    <field name="formatVersion" id="1" type="uint16"/>
  </sbe:message>

  <sbe:message name="FixConfirmationInput" id="212" description="A member has received reports.">
    <field name="endPosition" id="1" type="int64" description="In the session's list of unconfirmed reports."/>
    <field name="session" id="2" type="int32"/>
  </sbe:message>

  <sbe:message name="FixRestrictInput" id="213" description="A session has used its share of the shard's memory.">
    <field name="session" id="1" type="int32"/>
  </sbe:message>

  <sbe:message name="FixAliasInput" id="214" sinceVersion="3" description="A replace or cancel has got a Reject.">
    <field name="session" id="1" type="int32"/>
    <field name="clOrdId" id="2" type="ClOrdId"/>
    <field name="targetClOrdId" id="3" type="ClOrdId"/>
  </sbe:message>

  <sbe:message name="FixCopiedMessage" id="215" sinceVersion="3" description="A drop copy's reference to a stored message.">
    <field name="firstIndex" id="1" type="int64" description="In the source's store. The message is in the same block."/>
    <field name="reportSequence" id="2" type="int64" description="Of the event, or 0 for the message at firstIndex."/>
    <field name="sourceSession" id="3" type="int32"/>
    <field name="partition" id="4" type="uint16"/>
  </sbe:message>

  <sbe:message name="FixReachability" id="216" sinceVersion="3" description="To an order gateway, which answers in kind.">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="partitionCount" id="2" type="uint16" description="In the answer: those that the gateway can serve."/>
  </sbe:message>

  <sbe:message name="FixFirstRestart" id="222" sinceVersion="5"
    description="From an order gateway, before a StreamSegments that may lack the partition's first restart.">
    <field name="previousSequence" id="1" type="int64" description="The stream's last report before that restart."/>
    <field name="session" id="2" type="int32"/>
    <field name="partition" id="3" type="uint16"/>
  </sbe:message>

  <sbe:message name="FixSymbolRoute" id="217" sinceVersion="3"
    description="To an order gateway, which echoes it if the partition's journal lists the symbol.">
    <field name="symbol" id="1" type="int64"/>
    <field name="partition" id="2" type="uint16"/>
  </sbe:message>

  <sbe:message name="FixReplayedInput" id="218" sinceVersion="3"
    description="Like FixCaughtUpInput for one partition, while another is down. It refuses no order.">
    <field name="session" id="1" type="int32"/>
    <field name="partition" id="2" type="uint16"/>
  </sbe:message>

  <sbe:message name="FixPartitionMassCancel" id="219" sinceVersion="3"
    description="To an order gateway, which forwards it to this partition only, if that has a covered symbol.">
    <field name="request" id="1" type="Request"/>
    <field name="firstLoginNumber" id="2" type="int32" description="As in OrderRequest."/>
    <field name="partition" id="3" type="uint16"/>
  </sbe:message>

  <sbe:message name="FixLookupInput" id="220" sinceVersion="3"
    description="What the output log has for the refused ClOrdID that a deferred input names.">
    <field name="inputNumber" id="1" type="int64" description="Among the session's deferred inputs."/>
    <field name="blockCount" id="2" type="int64" description="How many blocks of refused ClOrdIDs the session had."/>
    <field name="firstOrderId" id="3" type="int64" description="Negative for a digest; 0 if no block has the ClOrdID."/>
    <field name="session" id="4" type="int32"/>
  </sbe:message>

  <sbe:message name="FixRouteInput" id="227" sinceVersion="4" description="Takes a session's next route number, from 1.">
    <field name="session" id="1" type="int32"/>
    <field name="route" id="2" type="FixText" description="The header fields of a reply to a third party's request."/>
  </sbe:message>

  <sbe:message name="FixTradeCancelMessage" id="228" sinceVersion="4"
    description="A sent ExecType H. Its other fields are those of the stored fill.">
    <field name="fillIndex" id="1" type="int64" description="In the same store."/>
    <field name="transactNs" id="2" type="int64"/>
    <field name="order" id="3" type="FixOrder" description="Without the fill. If the order is no longer held, it has only the filled totals."/>
    <field name="reason" id="4" type="uint8"/>
    <field name="execSequence" id="5" type="int64" description="Of an operator's break, like the next two fields."/>
    <field name="symbolSequence" id="6" type="int64" description="0 for a void fill."/>
    <field name="partition" id="7" type="uint16"/>
    <field name="reinstatementCount" id="8" type="OptionalInt32" sinceVersion="5"
      description="How often a recovery has voided a break of the fill, which gave it a new ExecID."/>
    <field name="reinstates" id="9" type="OptionalUint8" sinceVersion="5"
      description="1 if this is the ExecType F that follows a void break."/>
  </sbe:message>

  <sbe:message name="FixListStepInput" id="229" sinceVersion="4"
    description="Continues the answer to a session's oldest AF or x. For an x, the payload is DirectoryEntry frames.">
    <field name="session" id="1" type="int32"/>
  </sbe:message>

  <sbe:message name="FixRestoreInput" id="239" sinceVersion="4"
    description="An operator has continued a copy of the journal, which may lack committed entries."/>

  <!-- These two blocks cannot grow: their lengths determine the slots of the output log. An order message has attributes as its payload. -->
  <sbe:message name="FixSessionMessage" id="210" description="A sent message that concerns no order.">
    <field name="refSeqNum" id="1" type="int64" description="BeginSeqNo in a ResendRequest; NextExpectedMsgSeqNum in a Logon."/>
    <field name="refTagId" id="2" type="int32"/>
    <field name="heartBtInt" id="3" type="int32"/>
    <field name="cancelOnDisconnectMs" id="4" type="int32"/>
    <field name="msgType" id="5" type="char"/>
    <field name="rejectReason" id="6" type="uint8" description="1 in a Logout that refuses a Logon."/>
    <field name="resetSeqNum" id="7" type="BooleanType"/>
    <field name="refMsgType" id="8" type="FixMsgType"/>
    <field name="text" id="9" type="FixText" description="TestReqID in a Heartbeat or TestRequest. A reject's route comes first."/>
  </sbe:message>

  <sbe:message name="FixOrderMessage" id="211" description="A sent execution report, cancel reject or mass cancel report.">
    <field name="transactNs" id="1" type="int64"/>
    <field name="execSequence" id="2" type="int64" description="The reportSequence of an event, or the session's count."/>
    <field name="symbolSequence" id="3" type="int64" description="0 unless the message reports an event."/>
    <field name="matchId" id="4" type="int64" description="In a refusal, the tag that caused it, or 0."/>
    <field name="lastQuantity" id="5" type="int32" description="Shares traded, or orders of a mass cancel."/>
    <field name="lastPrice" id="6" type="int32"/>
    <field name="order" id="7" type="FixOrder"/>
    <field name="origClOrdId" id="8" type="ClOrdId" description="OrdStatusReqID in a status report."/>
    <field name="partition" id="9" type="uint16" description="With a flag; see ExecIds.java."/>
    <field name="queuedUs" id="10" type="uint16"/>
    <field name="msgType" id="11" type="char"/>
    <field name="subtype" id="12" type="char" description="ExecType, CxlRejResponseTo or MassCancelRequestType."/>
    <field name="reason" id="13" type="uint8"/>
    <field name="liquidity" id="14" type="uint8" description="In a mass cancel report, 1 if any refusal has tag 532. In a status report or SecurityList, see ListFormatter.java."/>
  </sbe:message>
</sbe:messageSchema>
