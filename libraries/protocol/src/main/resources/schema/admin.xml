<?xml version="1.0" encoding="UTF-8"?>
<!-- On a node's admin port; see docs/trading-day.md. Message types 200 to 209. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
  package="com.wakefield.wex.protocol.codec" id="20" version="5" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>

  <types>
    <type name="KeySalt" primitiveType="uint8" length="32"/>
  </types>

  <sbe:message name="AdminHello" id="200" description="Each end's first message after authentication.">
    <field name="channelVersion" id="1" type="uint16"/>
    <field name="salt" id="2" type="KeySalt"/>
  </sbe:message>

  <sbe:message name="AdminFragment" id="201" description="Its payload is the next part of an encrypted message.">
    <field name="last" id="1" type="BooleanType"/>
  </sbe:message>
</sbe:messageSchema>
