<?xml version="1.0" encoding="UTF-8"?>
<!-- Between a member and a gateway; see docs/order-protocol.md. Message types 10 to 29 and 185 to 199. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
  package="com.wakefield.wex.protocol.codec" id="2" version="5" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>

  <types>
    <enum name="ReplayStart" encodingType="uint8">
      <validValue name="START_OF_DAY">0</validValue>
      <validValue name="LOGIN">1</validValue>
    </enum>
    <enum name="LoginRejectReason" encodingType="uint8">
      <validValue name="STALE_LOGIN_NUMBER">1</validValue>
      <validValue name="SUPERSEDED">2</validValue>
      <validValue name="WRONG_TRADING_DAY">3</validValue>
      <validValue name="INVALID_RESUME_POSITION">4</validValue>
      <validValue name="SESSION_IN_USE">5</validValue>
    </enum>
    <enum name="ReportType" encodingType="uint8">
      <validValue name="ACCEPTED">1</validValue>
      <validValue name="REPLACED">2</validValue>
      <validValue name="CANCELED">3</validValue>
      <validValue name="FILLED">4</validValue>
      <validValue name="MASS_CANCELED">5</validValue>
      <validValue name="REJECTED">6</validValue>
      <validValue name="DUPLICATE">7</validValue>
      <validValue name="NOT_OPEN">8</validValue>
      <validValue name="BUSY">9</validValue>
      <validValue name="UNAVAILABLE">10</validValue>
      <validValue name="NOTICE">11</validValue>
      <validValue name="BROKEN">12</validValue>
    </enum>
    <enum name="Reason" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="UNFILLED_REMAINDER">1</validValue>
      <validValue name="MASS_CANCEL">2</validValue>
      <validValue name="SELF_TRADE">3</validValue>
      <validValue name="KILL_SWITCH">4</validValue>
      <validValue name="DISCONNECTED">5</validValue>
      <validValue name="MARKET_CLOSED">6</validValue>
      <validValue name="PRICE_COLLAR">7</validValue>
      <validValue name="OPERATOR_CANCEL">8</validValue>
      <validValue name="PRICE_BAND">9</validValue>
      <validValue name="UNKNOWN_SYMBOL">10</validValue>
      <validValue name="INVALID_SIDE">11</validValue>
      <validValue name="INVALID_ORDER_TYPE">12</validValue>
      <validValue name="INVALID_TIME_IN_FORCE">13</validValue>
      <validValue name="INVALID_QUANTITY">14</validValue>
      <validValue name="INVALID_PRICE">15</validValue>
      <validValue name="OPEN_ORDER_LIMIT">16</validValue>
      <validValue name="INVALID_ORDER_ID">17</validValue>
      <validValue name="READ_ONLY_SESSION">18</validValue>
      <validValue name="POST_ONLY">19</validValue>
      <validValue name="HALTED">20</validValue>
      <validValue name="QUANTITY_LIMIT">21</validValue>
      <validValue name="NOTIONAL_LIMIT">22</validValue>
      <validValue name="RATE_LIMIT">23</validValue>
      <validValue name="SWEEP_LIMIT">24</validValue>
      <validValue name="SESSION_RULES_MISSING">25</validValue>
      <validValue name="TRADING_PHASE">26</validValue>
      <validValue name="SHORT_SALE_PRICE">27</validValue>
      <validValue name="MEMBER_CANCEL">28</validValue>
      <validValue name="INVALID_ATTRIBUTE">30</validValue>
      <validValue name="PARTITION_RECOVERED">40</validValue>
      <validValue name="EXPIRED_UNSENT">41</validValue>
      <validValue name="CANCELED_UNSENT">42</validValue>
      <validValue name="THROTTLED_UNSENT">43</validValue>
    </enum>
    <enum name="Liquidity" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="ADDED">1</validValue>
      <validValue name="REMOVED">2</validValue>
      <validValue name="AUCTION">4</validValue>
    </enum>
  </types>

  <sbe:message name="ResumeStream" id="10" description="Before Login: the last report seen of one stream.">
    <field name="lastReportSequence" id="1" type="int64"/>
    <field name="session" id="2" type="int32"/>
    <field name="partition" id="3" type="uint16"/>
    <field name="openingLoginNumber" id="4" type="OptionalInt32" sinceVersion="3"
      description="The last login of this client that opened the stream. Another client's login since then ends this one."/>
    <field name="lastTimestampNs" id="5" type="OptionalInt64" sinceVersion="3"
      description="Ignored."/>
  </sbe:message>

  <sbe:message name="StreamSegments" id="21" sinceVersion="4"
    description="The payload is a StreamHistory. A member returns the last one after the stream's ResumeStream.">
    <field name="session" id="1" type="int32"/>
    <field name="partition" id="2" type="uint16"/>
  </sbe:message>

  <sbe:message name="Login" id="11">
    <field name="tradingDay" id="1" type="int32" description="YYYYMMDD."/>
    <field name="loginNumber" id="2" type="int32"/>
    <field name="replayStart" id="3" type="ReplayStart" description="Applies to streams without a ResumeStream."/>
    <field name="cancelOnDisconnectMs" id="4" type="OptionalInt32" sinceVersion="1"/>
    <field name="clientId" id="5" type="OptionalInt64" sinceVersion="3"
      description="Random, and the same in all logins of one run of a program."/>
    <field name="highestSentOrderId" id="6" type="OptionalInt64" sinceVersion="4"
      description="No enter or replace up to this ID takes effect for the first time after this login."/>
    <field name="loginFlags" id="7" type="OptionalUint8" sinceVersion="4" description="See LoginFlags.java."/>
  </sbe:message>

  <sbe:message name="LoginAccepted" id="12" description="The payload lists the unconfirmed partitions, as uint16 values.">
    <field name="session" id="1" type="int32"/>
    <field name="partitionCount" id="2" type="uint16"/>
    <field name="streamCount" id="3" type="OptionalInt32" sinceVersion="2" description="The streams of this login."/>
  </sbe:message>

  <sbe:message name="LoginRejected" id="13" description="Ends the login, before or after LoginAccepted.">
    <field name="tradingDay" id="1" type="int32" description="The exchange's trading day."/>
    <field name="loginNumber" id="2" type="int32" description="The session's current login number, or 0."/>
    <field name="reason" id="3" type="LoginRejectReason"/>
  </sbe:message>

  <sbe:message name="StreamOpened" id="14" description="Precedes the reports of one stream on this connection.">
    <field name="lastReportSequence" id="1" type="int64" description="The stream's newest report at login."/>
    <field name="highestOrderId" id="2" type="int64" description="The session's mark in this partition."/>
    <field name="nextReportSequence" id="3" type="int64" description="The first report on this connection."/>
    <field name="session" id="4" type="int32"/>
    <field name="partition" id="5" type="uint16"/>
    <field name="cancelOnDisconnectMs" id="6" type="OptionalInt32" sinceVersion="4"
      description="The session's grace period in this partition from now on, or 0 for no cancel on disconnect."/>
  </sbe:message>

  <sbe:message name="OrderRequest" id="15" description="From version 4, the payload is the attributes of an enter.">
    <field name="request" id="1" type="Request"/>
    <field name="highestSentOrderId" id="2" type="OptionalInt64" sinceVersion="2"
      description="Of a cancel or mass cancel: no order ID up to this one takes effect after it."/>
    <field name="firstLoginNumber" id="3" type="OptionalInt32" sinceVersion="2"
      description="Of a mass cancel: the login on which it was first sent. Negated if that had the same clientId."/>
    <field name="queuedUs" id="4" type="OptionalUint16" sinceVersion="2"
      description="How long the request has already waited, as in a FIX gateway. It counts toward the 5 ms limit."/>
    <field name="deadlineNs" id="5" type="OptionalInt64" sinceVersion="4"
      description="On the clock of TimeReply. An enter or replace takes no effect later. If 0, it counts from the arrival."/>
  </sbe:message>

  <!-- Replicas hash and store this block, so it never changes. A new field is an attribute. -->
  <sbe:message name="Report" id="16" description="The payload is its attributes.">
    <field name="reportType" id="1" type="ReportType"/>
    <field name="side" id="2" type="Side"/>
    <field name="reason" id="3" type="Reason"/>
    <field name="liquidity" id="4" type="Liquidity"/>
    <field name="session" id="5" type="int32"/>
    <field name="reportSequence" id="6" type="int64" description="Per (session, partition); 0 from a gateway."/>
    <field name="requestId" id="7" type="int64" description="The request that this report answers, or 0."/>
    <field name="orderId" id="8" type="int64"/>
    <field name="firstOrderId" id="9" type="int64"/>
    <field name="previousOrderId" id="10" type="int64"/>
    <field name="exchangeOrderId" id="11" type="int64"/>
    <field name="matchId" id="12" type="int64"/>
    <field name="symbol" id="13" type="int64"/>
    <field name="symbolSequence" id="14" type="int64"/>
    <field name="timestampNs" id="15" type="int64"/>
    <field name="quantity" id="16" type="int32"/>
    <field name="leavesQuantity" id="17" type="int32"/>
    <field name="price" id="18" type="int32"/>
    <field name="queuedUs" id="19" type="uint16"/>
    <field name="partition" id="20" type="uint16"/>
  </sbe:message>

  <sbe:message name="EnableGatewayQueries" id="17" sinceVersion="3"
    description="From a member that passes each GatewayQuery on to its other gateways."/>

  <sbe:message name="GatewayQuery" id="18" sinceVersion="3"
    description="From a gateway, through a member, to another: whether that one reaches the partition.">
    <field name="partition" id="1" type="uint16"/>
  </sbe:message>

  <sbe:message name="GatewayOffer" id="19" sinceVersion="3" description="Answers a GatewayQuery, if the answer is yes."/>

  <sbe:message name="StopSending" id="24" sinceVersion="4"
    description="From a gateway that is about to disconnect. The member echoes it after its last request."/>

  <sbe:message name="Standby" id="97" sinceVersion="4"
    description="From a member that keeps this connection for a later login. Heartbeats are rare until then."/>

  <sbe:message name="MoveSession" id="98" sinceVersion="4"
    description="From a gateway. The payload is the host:port of a better one, in UTF-8."/>

  <sbe:message name="GatewayFailure" id="99" sinceVersion="4"
    description="From a member, before its login. The payload is the host:port of the gateway that has failed it."/>

  <sbe:message name="ReturnRequest" id="186" sinceVersion="5"
    description="From a member, after LoginAccepted. The payload is the host:port of the gateway that it prefers."/>

  <sbe:message name="SiteToken" id="197" sinceVersion="4"
    description="From a gateway of an exchange with two sites. A member returns the last payload before each Login."/>

  <sbe:message name="TimeRequest" id="27" sinceVersion="4" description="From a member that states deadlines.">
    <field name="clientTimeNs" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="TimeReply" id="28" sinceVersion="4">
    <field name="clientTimeNs" id="1" type="int64" description="Of the TimeRequest."/>
    <field name="earliestArrivalNs" id="2" type="int64" description="Of the TimeRequest, on the clock of timeNs."/>
    <field name="timeNs" id="3" type="int64" description="The gateway's monotonic clock, valid on this connection."/>
    <field name="maxDelayNs" id="4" type="int64" description="5 ms plus transit_allowance_ms."/>
  </sbe:message>

  <sbe:message name="WriteTime" id="29" sinceVersion="5" description="From a member that holds requests back to combine them.">
    <field name="earliestArrivalNs" id="1" type="int64" description="Of the requests that follow, on the clock of TimeReply."/>
  </sbe:message>

  <sbe:message name="OrderCredit" id="175" sinceVersion="4"
    description="From a gateway that cannot keep up with a native login whose requests state deadlines. Valid for 100 ms.">
    <field name="requestsPerSecond" id="1" type="int32" description="Cancels included. 0 ends the limit."/>
  </sbe:message>

  <sbe:message name="OpenOrdersQuery" id="176" sinceVersion="4" description="To a partition, through the gateway.">
    <field name="queryId" id="1" type="int64"/>
    <field name="cursorOrderId" id="2" type="int64" description="0, or that of the previous page, like the next field."/>
    <field name="cursorIndex" id="3" type="int32"/>
    <field name="session" id="4" type="int32" description="0 from a member. The gateway sets it."/>
    <field name="partition" id="5" type="uint16"/>
  </sbe:message>

  <sbe:message name="OpenOrdersPage" id="177" sinceVersion="4" description="The payload is up to 512 OpenOrder frames.">
    <field name="queryId" id="1" type="int64"/>
    <field name="cursorOrderId" id="2" type="int64" description="0 in the last page."/>
    <field name="cursorIndex" id="3" type="int32"/>
    <field name="session" id="4" type="int32"/>
    <field name="lastReportSequence" id="5" type="int64" description="The page shows its orders as of this report."/>
  </sbe:message>

  <sbe:message name="OpenOrder" id="178" sinceVersion="4" description="A resting order, in the payload of a list.">
    <field name="firstOrderId" id="1" type="int64"/>
    <field name="orderId" id="2" type="int64"/>
    <field name="exchangeOrderId" id="3" type="int64"/>
    <field name="symbol" id="4" type="int64"/>
    <field name="price" id="5" type="int32" description="0 in a market order that waits for an auction."/>
    <field name="leavesQuantity" id="6" type="int32"/>
    <field name="session" id="7" type="int32"/>
    <field name="side" id="8" type="Side"/>
  </sbe:message>
</sbe:messageSchema>
