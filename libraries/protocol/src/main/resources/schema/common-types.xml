<?xml version="1.0" encoding="UTF-8"?>
<types>
  <!-- All schemas have one version. A message grows only by an optional field at its end; see docs/formats.md. -->

  <!-- SBE requires this composite. It is never sent: a four-byte frame header replaces it (see Frame.java). -->
  <composite name="messageHeader">
    <type name="blockLength" primitiveType="uint16"/>
    <type name="templateId" primitiveType="uint16"/>
    <type name="schemaId" primitiveType="uint16"/>
    <type name="version" primitiveType="uint16"/>
  </composite>

  <!-- A field of these types is 0 in a message of a version before the field's. -->
  <type name="OptionalUint8" primitiveType="uint8" presence="optional" nullValue="0"/>
  <type name="OptionalUint16" primitiveType="uint16" presence="optional" nullValue="0"/>
  <type name="OptionalInt32" primitiveType="int32" presence="optional" nullValue="0"/>
  <type name="OptionalInt64" primitiveType="int64" presence="optional" nullValue="0"/>

  <enum name="BooleanType" encodingType="uint8">
    <validValue name="FALSE">0</validValue>
    <validValue name="TRUE">1</validValue>
  </enum>

  <enum name="ReplicaRole" encodingType="uint8">
    <validValue name="RECOVERING">1</validValue>
    <validValue name="BACKUP">2</validValue>
    <validValue name="PRIMARY">3</validValue>
  </enum>

  <enum name="Action" encodingType="uint8">
    <validValue name="ENTER">1</validValue>
    <validValue name="REPLACE">2</validValue>
    <validValue name="CANCEL">3</validValue>
    <validValue name="MASS_CANCEL">4</validValue>
  </enum>

  <enum name="Side" encodingType="uint8">
    <validValue name="NONE">0</validValue>
    <validValue name="BUY">1</validValue>
    <validValue name="SELL">2</validValue>
  </enum>

  <enum name="OrderType" encodingType="uint8">
    <validValue name="LIMIT">0</validValue>
    <validValue name="MARKET">1</validValue>
  </enum>

  <enum name="TimeInForce" encodingType="uint8">
    <validValue name="DAY">0</validValue>
    <validValue name="IOC">1</validValue>
    <validValue name="FOK">2</validValue>
    <validValue name="ON_OPEN">3</validValue>
    <validValue name="ON_CLOSE">4</validValue>
  </enum>

  <enum name="SelfTradePrevention" encodingType="uint8">
    <validValue name="NONE">0</validValue>
    <validValue name="CANCEL_NEWEST">1</validValue>
    <validValue name="CANCEL_OLDEST">2</validValue>
    <validValue name="CANCEL_BOTH">3</validValue>
  </enum>

  <!-- A composite cannot grow. Later fields of a request go at the end of both OrderRequest and OrderInput. -->
  <composite name="Request" description="An order message. Fields that its action does not use are zero.">
    <type name="requestId" primitiveType="int64" description="Chosen by the member and echoed in the answer."/>
    <type name="orderId" primitiveType="int64" description="The new client order ID; 0 in a new cancel."/>
    <type name="firstOrderId" primitiveType="int64" description="The target of a cancel or replace."/>
    <type name="symbol" primitiveType="int64" description="ASCII, padded with NUL bytes."/>
    <type name="price" primitiveType="int32" description="In units of $0.0001."/>
    <type name="quantity" primitiveType="int32" description="The total quantity, earlier fills included."/>
    <ref name="action" type="Action"/>
    <ref name="side" type="Side"/>
    <ref name="orderType" type="OrderType"/>
    <ref name="timeInForce" type="TimeInForce"/>
    <type name="flags" primitiveType="uint8" description="Bits 0 and 1: SelfTradePrevention. Bit 2: post-only."/>
  </composite>
</types>
