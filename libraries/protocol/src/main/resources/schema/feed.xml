<?xml version="1.0" encoding="UTF-8"?>
<!-- The conflated feed, from a publisher or relay; see docs/market-data.md. Message types 100 to 138. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
  package="com.wakefield.wex.protocol.codec" id="6" version="5" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>

  <types>
    <type name="KeyNonce" primitiveType="uint8" length="16"/>
    <enum name="SubscribeRejectReason" encodingType="uint8">
      <validValue name="UNKNOWN_SYMBOL">1</validValue>
      <validValue name="SUBSCRIPTION_LIMIT">2</validValue>
      <validValue name="UNKNOWN_SEQUENCE" sinceVersion="4"
        description="minSequence is of another day or history. The subscription starts with the current book.">3</validValue>
    </enum>
  </types>

  <sbe:message name="FeedStatus" id="100" description="From the server, on connection and on every change.">
    <field name="tradingDay" id="1" type="int32" description="YYYYMMDD."/>
    <field name="ready" id="2" type="BooleanType" description="Whether the server has all of its upstream."/>
    <field name="localOutage" id="3" type="BooleanType" sinceVersion="1" description="Another relay lacks less: move now."/>
    <field name="missingLength" id="4" type="OptionalUint8" sinceVersion="3"
      description="This many bytes of the payload are a bitmap of the partitions that the server lacks; 0 if unknown.
        The rest is a bitmap of the partitions that the client uses, if the move depends on them."/>
    <field name="lagMs" id="5" type="OptionalUint16" sinceVersion="4" description="As in BookConfirmation."/>
    <field name="machineDelayUs" id="6" type="OptionalUint16" sinceVersion="5"
      description="The usual pause of the server's event loop. A child relay gets a status twice a second."/>
    <field name="maxMachineDelayUs" id="7" type="OptionalUint16" sinceVersion="5" description="Its upper bound."/>
  </sbe:message>

  <sbe:message name="OpenFeed" id="101" description="The subscriber's first message.">
    <field name="intervalMs" id="1" type="uint16" description="Each book is sent at most once per interval."/>
    <field name="depth" id="2" type="uint8" description="Levels per side: 1 or 10."/>
    <field name="formatVersion" id="3" type="OptionalUint8" sinceVersion="1"
      description="The newest book format that the client knows; 0 means 1."/>
  </sbe:message>

  <sbe:message name="SubscribeBook" id="102" description="Requests an image, then updates. May be repeated.">
    <field name="symbol" id="1" type="int64" description="0 selects every symbol that is not yet subscribed."/>
    <field name="minSequence" id="2" type="int64" description="Books with a lower symbol sequence are withheld."/>
  </sbe:message>

  <sbe:message name="UnsubscribeBook" id="103">
    <field name="symbol" id="1" type="int64" description="0 selects every symbol."/>
  </sbe:message>

  <sbe:message name="SubscribeRejected" id="104">
    <field name="symbol" id="1" type="int64"/>
    <field name="reason" id="2" type="SubscribeRejectReason"/>
  </sbe:message>

  <sbe:message name="BookUpdate" id="105" description="The payload is an image; see BookCodec.java.">
    <field name="symbol" id="1" type="int64"/>
    <field name="changedSinceNs" id="2" type="int64" description="The oldest event in this update; 0 if unknown."/>
    <field name="stale" id="3" type="BooleanType" description="The symbol's upstream is lost."/>
  </sbe:message>

  <sbe:message name="PackedBooks" id="129" sinceVersion="4"
    description="Replaces BookUpdate in book format 4. The payload is a list of books; see PackedBookList.java."/>

  <sbe:message name="FeedPing" id="106" description="From either end. The other answers with FeedPong.">
    <field name="position" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="FeedPong" id="107" description="From a client, it returns credit for earlier updates.">
    <field name="position" id="1" type="int64" description="Copied from the FeedPing."/>
  </sbe:message>

  <sbe:message name="BookAgeProbe" id="113" sinceVersion="3"
    description="From a reader. It asks for confirmations, and tells the server the clock to state them in.">
    <field name="timeNs" id="1" type="int64" description="The reader's monotonic clock as it sends this."/>
  </sbe:message>

  <sbe:message name="BookConfirmation" id="114" sinceVersion="3" description="From the server, after the changed books.">
    <field name="timeNs" id="1" type="int64"
      description="On the reader's clock. Each unmarked book of this connection has every event saved before it."/>
    <field name="lagMs" id="2" type="OptionalUint16" sinceVersion="4"
      description="The age of the server's slowest responsive upstream, whether or not its books are marked."/>
    <field name="extraIntervalMs" id="3" type="OptionalUint16" sinceVersion="4"
      description="How much overload or packet loss lengthens the subscriber's interval."/>
  </sbe:message>

  <sbe:message name="UpdateTime" id="117" sinceVersion="4" description="From the server, before a subscriber's updates.">
    <field name="timeNs" id="1" type="int64" description="Like BookConfirmation's, but only for the following updates."/>
  </sbe:message>

  <!-- On the TCP connection, these move the updates to datagrams and back; see docs/feed-datagrams.md. -->

  <sbe:message name="OpenDatagrams" id="120" sinceVersion="4" description="From the client. Replaces any earlier offer.">
    <field name="clientNonce" id="1" type="KeyNonce"/>
  </sbe:message>

  <sbe:message name="DatagramOffer" id="121" sinceVersion="4" description="From the server.">
    <field name="sessionId" id="1" type="int64"/>
    <field name="serverNonce" id="2" type="KeyNonce"/>
  </sbe:message>

  <sbe:message name="StartDatagrams" id="122" sinceVersion="4" description="From the client.">
    <field name="token" id="1" type="int64" description="Copied from the AddressChallenge."/>
  </sbe:message>

  <sbe:message name="DatagramsStarted" id="123" sinceVersion="4"
    description="From the server. Later updates are datagrams, which the client reads only after this."/>

  <sbe:message name="StopDatagrams" id="124" sinceVersion="4"
    description="From the client, which reads no more datagrams. The unacknowledged books are sent again."/>

  <!-- Each datagram starts with one of these. -->

  <sbe:message name="DatagramHello" id="125" sinceVersion="4" description="From the client, once per offer.">
    <field name="sessionId" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="AddressChallenge" id="126" sinceVersion="4" description="The answer to DatagramHello.">
    <field name="token" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="BookDatagram" id="127" sinceVersion="4" description="From the server, before other messages.">
    <field name="sequence" id="1" type="int64" description="From 1. The client drops any that is not its highest."/>
    <field name="requiredMask" id="2" type="uint64"
      description="If bit i is set, this datagram's BookConfirmation counts only with datagram sequence - i."/>
  </sbe:message>

  <sbe:message name="DatagramAck" id="128" sinceVersion="4" description="From the client.">
    <field name="sessionId" id="1" type="int64"/>
    <field name="sequence" id="2" type="int64" description="From 1. The server drops any that is not its highest."/>
    <field name="highestSequence" id="3" type="int64" description="Of the last accepted BookDatagram, or 0."/>
    <field name="receivedMask" id="4" type="uint64" description="Bit i: highestSequence - i was accepted."/>
    <field name="position" id="5" type="int64" description="Of the last FeedPing in a datagram, or 0."/>
    <field name="timeNs" id="6" type="int64" description="As in BookAgeProbe."/>
    <field name="replyRequested" id="7" type="BooleanType" description="Asks for a datagram with a FeedPong."/>
  </sbe:message>

  <!-- The remaining messages are for the link between a relay and its parent. Type 108 is retired. -->

  <sbe:message name="OpenRelayLink" id="109" description="A relay's first message, instead of OpenFeed."/>

  <sbe:message name="SymbolList" id="110" description="From the parent. The payload is int64 symbols that it serves.">
    <field name="complete" id="1" type="BooleanType" description="Whether all symbols listed so far were sent."/>
  </sbe:message>

  <sbe:message name="SubscribeTopic" id="111" description="From the child. Requests an image, then differences.">
    <field name="symbol" id="1" type="int64"/>
    <field name="minSequence" id="2" type="int64" description="Books with a lower symbol sequence are withheld."/>
    <field name="topicId" id="3" type="int32" description="Identifies the symbol in BookDifferences."/>
    <field name="depth" id="4" type="uint8" description="Levels per side: 1 or 10. 0 ends the subscription."/>
  </sbe:message>

  <sbe:message name="BookDifferences" id="112" description="From the parent; see DifferenceBatch.java.">
    <field name="checksum" id="1" type="int32" description="CRC-32C of the rest of the message."/>
    <field name="bookCount" id="2" type="uint8"/>
  </sbe:message>

  <sbe:message name="DirectoryRequest" id="135" sinceVersion="4" description="Requests the next 256 listed symbols.">
    <field name="afterSymbol" id="1" type="int64" description="In alphabetical order; 0 for the first."/>
  </sbe:message>

  <sbe:message name="DirectoryEntry" id="136" sinceVersion="4" description="One symbol's reference data.">
    <field name="symbol" id="1" type="int64" description="0 if no symbol follows afterSymbol."/>
    <field name="remainingCount" id="2" type="int32" description="The listed symbols after this one."/>
    <field name="referencePrice" id="3" type="int32" description="The previous close, unless an operator has set it."/>
    <field name="tickSize" id="4" type="int32" description="At the reference price."/>
    <field name="collarBasisPoints" id="5" type="int32"/>
    <field name="partition" id="6" type="uint16"/>
    <field name="luldTier" id="7" type="uint8" description="0 without price bands."/>
  </sbe:message>
</sbe:messageSchema>
