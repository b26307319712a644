<?xml version="1.0" encoding="UTF-8"?>
<!-- Messages of every connection: authentication, heartbeats and errors. Message types 1 to 9. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
  package="com.wakefield.wex.protocol.codec" id="1" version="5" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>

  <types>
    <type name="Nonce" primitiveType="uint8" length="16"/>
    <type name="Signature" primitiveType="uint8" length="32"/>
    <type name="Username" primitiveType="char" length="32" characterEncoding="US-ASCII"/>
    <type name="DayName" primitiveType="char" length="64" characterEncoding="US-ASCII"/>
    <enum name="DisconnectReason" encodingType="uint8">
      <validValue name="CLOSED">0</validValue>
      <validValue name="CONNECTION_LOST">1</validValue>
      <validValue name="TIMEOUT">2</validValue>
      <validValue name="PROTOCOL_ERROR">3</validValue>
      <validValue name="UNSUPPORTED_VERSION">4</validValue>
      <validValue name="AUTHENTICATION_FAILED">5</validValue>
      <validValue name="LIMIT_EXCEEDED">6</validValue>
      <validValue name="LOGIN_REJECTED">7</validValue>
      <validValue name="IDENTITY_MISMATCH" description="Only between nodes.">8</validValue>
    </enum>
  </types>

  <sbe:message name="Challenge" id="1" description="The server's first message.">
    <field name="protocolVersion" id="1" type="uint16" description="Always 1, which version 1 clients require."/>
    <field name="serverNonce" id="2" type="Nonce"/>
    <field name="newestProtocolVersion" id="3" type="OptionalUint16" sinceVersion="2"/>
  </sbe:message>

  <sbe:message name="ChallengeResponse" id="2" description="Proves that the client knows the password.">
    <field name="protocolVersion" id="1" type="uint16" description="The version of all later messages."/>
    <field name="clientNonce" id="2" type="Nonce"/>
    <field name="username" id="3" type="Username"/>
    <field name="signature" id="4" type="Signature"/>
  </sbe:message>

  <sbe:message name="Authenticated" id="3" description="Proves that the server knows the password.">
    <field name="signature" id="1" type="Signature"/>
  </sbe:message>

  <sbe:message name="Heartbeat" id="4" description="Sent by either end when it has nothing else to send.">
    <field name="replyCount" id="1" type="uint8" presence="optional" sinceVersion="1" description="Only in a probe."/>
  </sbe:message>

  <sbe:message name="Disconnect" id="5" description="The last message. Its payload is a UTF-8 explanation.">
    <field name="reason" id="1" type="DisconnectReason"/>
  </sbe:message>

  <sbe:message name="Compressed" id="6" description="Its payload is an LZ4 block of whole frames."/>

  <sbe:message name="Introduction" id="7" description="From a node, before its ChallengeResponse.">
    <field name="nodeName" id="1" type="Username"/>
    <field name="day" id="2" type="DayName" description="The cluster and its trading day."/>
    <field name="replicaSet" id="3" type="Username" description="Empty if the node belongs to none."/>
  </sbe:message>
</sbe:messageSchema>
