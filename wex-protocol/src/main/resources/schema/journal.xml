<?xml version="1.0" encoding="UTF-8"?>
<!-- Journal inputs. The payload of a journal entry is a sequence of these frames. Message types 30 to 49. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
  package="com.wakefield.wex.protocol.codec" id="3" version="0" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>

  <sbe:message name="StartDayInput" id="30" description="The first input of a journal.">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="maxOpenOrdersPerSession" id="2" type="int32"/>
    <field name="rulesVersion" id="3" type="uint16"/>
    <field name="partition" id="4" type="uint16"/>
  </sbe:message>

  <sbe:message name="ListSymbolInput" id="31" description="Adds a symbol. No effect if it is already listed.">
    <field name="symbol" id="1" type="int64"/>
    <field name="referencePrice" id="2" type="int32"/>
  </sbe:message>

  <sbe:message name="LoginInput" id="32" description="Fences lower login numbers. No effect unless it is the highest.">
    <field name="loginToken" id="1" type="int64" description="Distinguishes logins with equal numbers."/>
    <field name="session" id="2" type="int32"/>
    <field name="loginNumber" id="3" type="int32"/>
  </sbe:message>

  <sbe:message name="OrderInput" id="33">
    <field name="request" id="1" type="Request"/>
    <field name="knownDuplicate" id="2" type="BooleanType" description="orderId did not increase on its connection."/>
    <field name="queuedUs" id="3" type="uint16"/>
    <field name="session" id="4" type="int32"/>
    <field name="loginNumber" id="5" type="int32"/>
  </sbe:message>

  <sbe:message name="ContinueInput" id="34" description="Runs one step of the oldest unfinished mass cancel."/>

  <sbe:message name="LinkProgressInput" id="35" description="Follows inputs of one gateway. The matcher ignores it.">
    <field name="linkId" id="1" type="int64"/>
    <field name="linkSequence" id="2" type="int64" description="Of the last input before this one."/>
  </sbe:message>
</sbe:messageSchema>
