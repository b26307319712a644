<?xml version="1.0" encoding="UTF-8"?>
<!-- Between a replica and a gateway or publisher. Message types 50 to 69, 91, 139 and 170 to 184. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
  package="com.wakefield.wex.protocol.codec" id="4" version="5" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>

  <!-- ReplicaStatus, OpenLink, SubscribeJournal and WatchSavedPosition have the HistoryIds of the applied or seen entry as their payload. -->
  <sbe:message name="ReplicaStatus" id="50" description="From a replica, on connection and on every change.">
    <field name="epoch" id="1" type="int64"/>
    <field name="tradingDay" id="2" type="int32"/>
    <field name="partition" id="3" type="uint16" description="Valid only toward a gateway."/>
    <field name="role" id="4" type="ReplicaRole" description="RECOVERING until the replica serves consumers."/>
  </sbe:message>

  <sbe:message name="OpenLink" id="51" description="From a gateway, on connection and to each new primary.">
    <field name="linkId" id="1" type="int64" description="Random; constant while the gateway process runs."/>
    <field name="epoch" id="2" type="int64" description="The inputs that follow are for this epoch's primary."/>
    <field name="nextLinkSequence" id="3" type="int64" description="Of the next LoginInput or OrderInput."/>
    <field name="seenEpoch" id="4" type="int64" description="Of the newest entry that the gateway knows is saved."/>
    <field name="seenPosition" id="5" type="int64" description="The end of that entry."/>
    <field name="openNumber" id="6" type="OptionalInt64" sinceVersion="2"
      description="Increases with each OpenLink for a primary, so the highest names the gateway's current route."/>
    <field name="firstHop" id="7" type="OptionalUint8" sinceVersion="2"
      description="One more than the index of the replica that the gateway is connected to, if that forwards."/>
  </sbe:message>

  <sbe:message name="LinkAck" id="52" description="The link's inputs up to linkSequence are saved and matched.">
    <field name="linkSequence" id="1" type="int64"/>
    <field name="appliedEpoch" id="2" type="int64"/>
    <field name="appliedPosition" id="3" type="int64"/>
    <field name="queuedUs" id="4" type="int32" description="The longest standing queue in this replica, on its running clocks."/>
    <field name="delayUs" id="5" type="OptionalUint16" sinceVersion="2" description="Since linkSequence was matched."/>
  </sbe:message>

  <sbe:message name="SubscribeReports" id="53" description="Like RegisterSession, and replays a batch of reports.">
    <field name="nextReportSequence" id="1" type="int64"/>
    <field name="session" id="2" type="int32"/>
    <field name="maxReportCount" id="3" type="OptionalInt32" sinceVersion="3" description="Unless 0, limits a long replay's batch."/>
    <field name="segmentCount" id="30" type="OptionalInt32" sinceVersion="4" description="That the gateway already has."/>
  </sbe:message>

  <sbe:message name="RegisterSession" id="171" sinceVersion="4"
    description="From a gateway: this link's live reports include the session's, until UnsubscribeReports.">
    <field name="session" id="1" type="int32"/>
  </sbe:message>

  <!-- Live reports include the segments, clock steps and logins' statuses. They end when the replica stops serving. -->
  <sbe:message name="StartLiveReports" id="172" sinceVersion="4"
    description="From a gateway. The replica sends what is missing since position, and then echoes this message.">
    <field name="position" id="1" type="int64" description="Up to which the gateway has had all live reports."/>
    <field name="startNumber" id="2" type="int64"/>
  </sbe:message>

  <sbe:message name="StopLiveReports" id="174" sinceVersion="4" description="From a gateway. It also cancels replays."/>

  <sbe:message name="UnsubscribeReports" id="54">
    <field name="session" id="1" type="int32"/>
  </sbe:message>

  <sbe:message name="SessionStatus" id="55" description="Follows a replay batch, a login, a mark, or skipped live reports.">
    <field name="loginToken" id="1" type="int64"/>
    <field name="highestOrderId" id="2" type="int64"/>
    <field name="lastReportSequence" id="3" type="int64"/>
    <field name="appliedPosition" id="4" type="int64" description="The journal position that this status reflects."/>
    <field name="session" id="5" type="int32"/>
    <field name="loginNumber" id="6" type="int32"/>
    <field name="endsReplay" id="7" type="BooleanType" description="Set once for each SubscribeReports."/>
    <field name="firstLoginNumber" id="8" type="OptionalInt32" sinceVersion="3"
      description="Of the latest logins, the first with their clientId; 0 if they have none."/>
    <field name="clientId" id="9" type="OptionalInt64" sinceVersion="3"/>
    <field name="highestSequencedOrderId" id="10" type="OptionalInt64" sinceVersion="4"
      description="No order above this ID has taken effect. highestOrderId also covers the IDs that logins have named."/>
    <field name="cancelOnDisconnectMs" id="11" type="OptionalInt32" sinceVersion="4" description="Of the current login."/>
    <field name="segmentCount" id="30" type="OptionalInt32" sinceVersion="4" description="Of the stream's history."/>
    <field name="loginEpoch" id="31" type="OptionalInt64" sinceVersion="4" description="Of the login or its last renewal."/>
    <field name="previousLoginEpoch" id="32" type="OptionalInt64" sinceVersion="4" description="The epoch that applies to the login's own position."/>
    <field name="resumeEpoch" id="33" type="OptionalInt64" sinceVersion="4" description="loginEpoch of the last login without SKIP_REPORTS."/>
  </sbe:message>

  <sbe:message name="SubscribeJournal" id="56" description="From a publisher: stream the saved entries from position.">
    <field name="epoch" id="1" type="int64" description="The highest epoch in any ReplicaStatus seen so far."/>
    <field name="seenEpoch" id="2" type="int64" description="Of the entry that ends at position; 0 if none was seen."/>
    <field name="position" id="3" type="int64"/>
  </sbe:message>

  <!-- From a publisher. The replica then sends an empty SavedEntries at once and every 50 ms, unless it is recovering, cut off, or has old unsaved entries. -->
  <sbe:message name="WatchSavedPosition" id="139">
    <field name="seenEpoch" id="20" type="OptionalInt64" sinceVersion="3"
      description="Of a saved entry that an earlier process of this publisher has seen, or 0."/>
    <field name="seenPosition" id="21" type="OptionalInt64" sinceVersion="3" description="The end of that entry."/>
  </sbe:message>

  <sbe:message name="SavedEntries" id="57" description="The payload is zero or more whole, consecutive entries.">
    <field name="savedPosition" id="1" type="int64" description="The end of the replica's saved entries."/>
  </sbe:message>

  <!-- From a replica to a gateway. A SessionStatus follows one of these for every symbol in the journal before it. -->
  <sbe:message name="ListedSymbol" id="58">
    <field name="symbol" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="LinkProbe" id="59" sinceVersion="2" description="From a gateway or publisher to a replica, or from a gateway or FIX gateway to a gateway."/>

  <sbe:message name="LinkProbeReply" id="60" sinceVersion="2">
    <field name="timeNs" id="1" type="int64" description="On the sender's monotonic clock."/>
    <field name="maxQueuedNs" id="2" type="int64" description="The longest that the probe can have waited there."/>
    <field name="appliedPosition" id="3" type="OptionalInt64" sinceVersion="3" description="Of a replica."/>
    <field name="gatewayCount" id="4" type="OptionalUint16" sinceVersion="3" description="Of a primary: the gateways that it hears from, or 0 if unknown."/>
    <field name="machineDelayNs" id="5" type="OptionalInt64" sinceVersion="4" description="Of a replica; see HealthMeter.java."/>
    <field name="savedAgeNs" id="6" type="OptionalInt64" sinceVersion="5" description="Toward a follower: the replica's saved position covers all that was saved this long ago."/>
  </sbe:message>

  <sbe:message name="InputTime" id="61" sinceVersion="2" description="From a gateway, for the inputs that follow.">
    <field name="sentNs" id="1" type="int64" description="A lower bound, on the primary's monotonic clock."/>
    <field name="queuedNs" id="2" type="int64" description="The inputs' wait since then, in the gateway and in forwarding replicas."/>
  </sbe:message>

  <sbe:message name="StallStatus" id="62" sinceVersion="2" description="From a replica, on each change.">
    <field name="stalled" id="1" type="BooleanType" description="It is a primary that cannot answer new inputs in time."/>
  </sbe:message>

  <!-- The replica connects to the named one, and passes on all later messages in both directions. -->
  <sbe:message name="ForwardLink" id="63" sinceVersion="2" description="From a gateway, as its first message.">
    <field name="replicaIndex" id="1" type="uint8"/>
  </sbe:message>

  <sbe:message name="ReachabilityQuery" id="64" sinceVersion="2" description="From one gateway to another."/>

  <!-- The payload has two bits per partition, least significant first: this gateway reaches it; one that it asks does. -->
  <sbe:message name="ReachabilityReply" id="65" sinceVersion="2" description="Whose primaries the gateway reaches."/>

  <sbe:message name="HealthQuery" id="180" sinceVersion="4" description="From a gateway that may be slow to another."/>

  <sbe:message name="HealthReply" id="181" sinceVersion="4">
    <field name="machineDelayNs" id="1" type="int64" description="An upper bound; see HealthMeter.java."/>
    <field name="requestsPerSecond" id="2" type="int64"/>
    <field name="loginCount" id="3" type="int32"/>
  </sbe:message>

  <sbe:message name="TransferRequest" id="182" sinceVersion="4"
    description="Asks a gateway to take sessions. The payload has a bit for each, least significant first.">
    <field name="moveThresholdNs" id="1" type="int64" description="The receiver's machine delay must be lower."/>
    <field name="requestsPerSecond" id="2" type="int64" description="The sender's."/>
    <field name="isPermanent" id="3" type="BooleanType" description="The receiver keeps them, whatever its delay."/>
  </sbe:message>

  <sbe:message name="TransferAccepted" id="189" sinceVersion="4" description="A refusal has no message."/>

  <sbe:message name="ClockStep" id="66" sinceVersion="3"
    description="From a replica, before a session's first report since timestamps went backward or a large entry began a step.">
    <field name="stepPosition" id="1" type="int64" description="The position of that step's entry, or one above the previous step's."/>
    <field name="reportSequence" id="2" type="int64"/>
    <field name="session" id="3" type="int32"/>
  </sbe:message>

  <sbe:message name="ReportsSkipped" id="68" sinceVersion="3"
    description="From a replica: until the session's next SessionStatus, live reports may be missing.">
    <field name="session" id="1" type="int32"/>
  </sbe:message>

  <sbe:message name="LoginPresence" id="69" description="From a gateway to the primary, for cancel on disconnect.">
    <field name="loginToken" id="1" type="int64"/>
    <field name="connected" id="2" type="BooleanType"/>
    <field name="session" id="3" type="OptionalInt32" sinceVersion="3"/>
    <field name="loginNumber" id="4" type="OptionalInt32" sinceVersion="3"/>
    <field name="clientId" id="5" type="OptionalInt64" sinceVersion="4" description="As in Login."/>
  </sbe:message>

  <sbe:message name="SessionInUse" id="173" sinceVersion="4"
    description="From the primary: a login that must not displace another has had no effect.">
    <field name="loginToken" id="1" type="int64"/>
    <field name="isCertain" id="2" type="BooleanType" description="False while a gateway has yet to name its logins, or the other login is pending."/>
    <field name="currentLoginNumber" id="3" type="OptionalInt32" sinceVersion="5"
      description="Unless 0, the login may displace this one once the gateway repeats it, and so shows that it is open."/>
  </sbe:message>

  <sbe:message name="SeenReport" id="91"
    description="From a gateway to the primary: a FIX shard has journaled a report that the partition seems to lack.">
    <field name="reportSequence" id="1" type="int64"/>
    <field name="session" id="2" type="int32"/>
    <field name="forkHistoryId" id="3" type="int64" description="At whose start the report was lost; 0 if it is unknown."/>
  </sbe:message>

  <sbe:message name="StreamSegment" id="170" description="From a replica, before the segment's reports; see StreamHistory.java.">
    <field name="historyId" id="1" type="int64"/>
    <field name="epoch" id="2" type="int64"/>
    <field name="previousSequence" id="3" type="int64"/>
    <field name="session" id="4" type="int32"/>
    <field name="segmentIndex" id="5" type="int32"/>
  </sbe:message>

  <sbe:message name="ScanOpenOrders" id="179" sinceVersion="4"
    description="From wex admin. The payload is a bitmap of sessions, or empty for all. A primary answers with an OpenOrdersPage.">
    <field name="symbol" id="1" type="int64" description="0 for all."/>
    <field name="startIndex" id="2" type="int32" description="0, or the previous page's cursorIndex, which is -1 in the last."/>
  </sbe:message>
</sbe:messageSchema>
