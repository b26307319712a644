<?xml version="1.0" encoding="UTF-8"?>
<!-- Journal inputs. The payload of a journal entry is a sequence of these frames. Message types 30 to 49 and 140 to 169. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
  package="com.wakefield.wex.protocol.codec" id="3" version="5" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>

  <types>
    <type name="MemberName" primitiveType="char" length="32" characterEncoding="US-ASCII"/>
    <type name="OperatorName" primitiveType="char" length="32" characterEncoding="UTF-8"/>
  </types>

  <sbe:message name="StartDayInput" id="30" description="The first input of a journal.">
    <field name="tradingDay" id="1" type="int32"/>
    <field name="maxOpenOrdersPerSession" id="2" type="int32"/>
    <field name="rulesVersion" id="3" type="uint16"/>
    <field name="partition" id="4" type="uint16"/>
    <field name="utcOffsetSeconds" id="5" type="OptionalInt32" sinceVersion="2" description="See UtcOffsets.java."/>
    <field name="transitionNs" id="6" type="OptionalInt64" sinceVersion="2"/>
    <field name="nextUtcOffsetSeconds" id="7" type="OptionalInt32" sinceVersion="2"/>
  </sbe:message>

  <sbe:message name="LoginInput" id="32" description="Fences lower login numbers. No effect unless it is the highest.">
    <field name="loginToken" id="1" type="int64" description="Distinguishes logins with equal numbers."/>
    <field name="session" id="2" type="int32"/>
    <field name="loginNumber" id="3" type="int32"/>
    <field name="cancelOnDisconnectMs" id="4" type="OptionalInt32" sinceVersion="1"/>
    <field name="clientId" id="5" type="OptionalInt64" sinceVersion="3" description="As in Login."/>
    <field name="openingLoginNumber" id="6" type="OptionalInt32" sinceVersion="3" description="As in ResumeStream."/>
    <field name="closedAgeMs" id="7" type="OptionalInt32" sinceVersion="3"
      description="Unused. Only journals of version 3 set it."/>
    <field name="ageUncertaintyMs" id="8" type="OptionalInt32" sinceVersion="3"
      description="Unused, like closedAgeMs."/>
    <field name="highestSentOrderId" id="9" type="OptionalInt64" sinceVersion="4" description="As in Login."/>
    <field name="loginFlags" id="10" type="OptionalUint8" sinceVersion="4" description="As in Login."/>
    <field name="openingHistoryId" id="11" type="OptionalInt64" sinceVersion="5"
      description="The newest history in the client's StreamSegments of this partition, or 0."/>
    <field name="displacedLoginNumber" id="12" type="OptionalInt32" sinceVersion="5"
      description="From the SessionInUse that the gateway has answered with this copy, or 0."/>
  </sbe:message>

  <sbe:message name="SkipIdsInput" id="142" sinceVersion="5"
    description="After a failover: skips the exchange order IDs and match IDs that discarded entries can have used.">
    <field name="count" id="1" type="int64" description="Ordinals, up to the range of the entry's timestamp."/>
  </sbe:message>

  <sbe:message name="LoginRenewalInput" id="141" sinceVersion="4"
    description="The connection of a session's login has outlasted a cold election. The matcher ignores it.">
    <field name="session" id="1" type="int32"/>
  </sbe:message>

  <sbe:message name="OrderInput" id="33" description="The payload is the attributes of an enter.">
    <field name="request" id="1" type="Request"/>
    <field name="knownDuplicate" id="2" type="BooleanType" description="orderId did not increase on its connection."/>
    <field name="queuedUs" id="3" type="uint16"/>
    <field name="session" id="4" type="int32"/>
    <field name="loginNumber" id="5" type="int32"/>
    <field name="highestSentOrderId" id="6" type="OptionalInt64" sinceVersion="2" description="As in OrderRequest."/>
    <field name="firstLoginNumber" id="7" type="OptionalInt32" sinceVersion="2" description="As in OrderRequest."/>
    <field name="expired" id="8" type="BooleanType" sinceVersion="2" description="An enter or replace waited too long."/>
    <field name="deadlineNs" id="9" type="OptionalInt64" sinceVersion="4"
      description="From a gateway: of an enter or replace, on the primary's monotonic clock. 0 in the journal."/>
  </sbe:message>

  <sbe:message name="ContinueInput" id="34" description="Runs one step of an unfinished mass cancel."/>

  <sbe:message name="LinkProgressInput" id="35" description="Follows inputs of one gateway. The matcher ignores it.">
    <field name="linkId" id="1" type="int64"/>
    <field name="linkSequence" id="2" type="int64" description="Of the last input before this one."/>
  </sbe:message>

  <sbe:message name="SymbolRulesInput" id="36" description="Adds a symbol unless it is listed, and sets its collar.">
    <field name="symbol" id="1" type="int64"/>
    <field name="referencePrice" id="2" type="int32" description="Ignored if the symbol is listed."/>
    <field name="collarBasisPoints" id="3" type="uint16" description="0 for no collar."/>
    <field name="haltReason" id="4" type="OptionalUint8" sinceVersion="4"
      description="Unless it is 0, a symbol that is not listed yet starts halted; see HaltReason.java."/>
    <field name="luldTier" id="5" type="OptionalUint8" sinceVersion="4" description="1 or 2, or 0 for no price bands."/>
  </sbe:message>

  <sbe:message name="SessionRulesInput" id="37" description="Sets a trading session's member and order limits.">
    <field name="memberId" id="1" type="int64"/>
    <field name="maxOrderNotional" id="2" type="int64" description="In units of $0.0001; 0 for no limit."/>
    <field name="maxOrderQuantity" id="3" type="int32" description="0 for no limit."/>
    <field name="session" id="4" type="int32"/>
    <field name="selfTradePrevention" id="5" type="SelfTradePrevention" description="For orders that choose none."/>
    <field name="cancelsBySide" id="6" type="BooleanType" sinceVersion="5"
      description="The session may send mass cancels with a side mask. This changes no report."/>
  </sbe:message>

  <sbe:message name="MarketHoursInput" id="38" description="Opens the market, or closes it and expires all orders.">
    <field name="open" id="1" type="BooleanType"/>
  </sbe:message>

  <sbe:message name="PreOpenInput" id="156" sinceVersion="4" description="Lets orders rest without trading."/>

  <sbe:message name="TimerInput" id="157" sinceVersion="4" description="Advances the journaled monotonic time.">
    <field name="timeNs" id="1" type="int64" description="From 0 in each journal. A lower value than before is ignored."/>
  </sbe:message>

  <sbe:message name="AuctionStepInput" id="158" sinceVersion="4" description="Runs one step of the due auctions, and of the cancels by price bands."/>

  <sbe:message name="AuctionRulesInput" id="159" sinceVersion="4" description="See AuctionRules.java.">
    <field name="collarBasisPoints" id="1" type="int32"/>
    <field name="extensionMs" id="2" type="int32"/>
  </sbe:message>

  <sbe:message name="VolatilityRulesInput" id="145" sinceVersion="4" description="See VolatilityRules.java.">
    <field name="meanMs" id="1" type="int32"/>
    <field name="holdMs" id="2" type="int32"/>
    <field name="limitStateMs" id="3" type="int32"/>
    <field name="pauseMs" id="4" type="int32"/>
    <field name="testsShortSales" id="5" type="BooleanType"/>
  </sbe:message>

  <sbe:message name="ShortSaleRestrictionInput" id="146" sinceVersion="4"
    description="Continues the previous day's restriction. No effect unless the symbol is listed and short sales are tested.">
    <field name="symbol" id="1" type="int64"/>
    <field name="lifted" id="2" type="BooleanType" sinceVersion="5"
      description="Ends any restriction instead, because another security has taken over the symbol."/>
  </sbe:message>

  <sbe:message name="HaltInput" id="39" description="Halts or resumes. No effect if the symbol is not listed.">
    <field name="symbol" id="1" type="int64" description="0 for the market."/>
    <field name="halted" id="2" type="BooleanType"/>
    <field name="reason" id="3" type="OptionalUint8" sinceVersion="4" description="Of a halt; see HaltReason.java."/>
    <field name="auctionDelayMs" id="4" type="OptionalInt32" sinceVersion="4"
      description="If above 0, the end of a halt collects orders for this long, and reopens by auction."/>
    <field name="precautionary" id="5" type="BooleanType" sinceVersion="5"
      description="The halt has no effect while the market is halted or runs its closing auctions."/>
  </sbe:message>

  <sbe:message name="KillSwitchInput" id="40" description="Blocks a member and cancels its orders, or unblocks it.">
    <field name="memberId" id="1" type="int64"/>
    <field name="blocked" id="2" type="BooleanType"/>
  </sbe:message>

  <sbe:message name="OperatorCancelInput" id="143" sinceVersion="4" description="Cancels one order, or a member's orders.">
    <field name="memberId" id="1" type="int64" description="Applies if session is 0."/>
    <field name="symbol" id="2" type="int64" description="0 for all of the member's symbols."/>
    <field name="firstOrderId" id="3" type="int64"/>
    <field name="session" id="4" type="int32"/>
  </sbe:message>

  <sbe:message name="TradeBreakInput" id="144" sinceVersion="4"
    description="See TradeBreak.java. The payload is the trade's two Report frames.">
    <field name="tradeNumber" id="1" type="int64"/>
    <field name="previousTradeNumber" id="2" type="int64"/>
    <field name="previousPrice" id="3" type="int32"/>
    <field name="previousQuantity" id="4" type="int32"/>
    <field name="breakCount" id="5" type="int32"/>
  </sbe:message>

  <sbe:message name="DisconnectInput" id="41" description="Cancels a session's orders, unless it has logged in again.">
    <field name="session" id="1" type="int32"/>
    <field name="loginNumber" id="2" type="int32" description="The login whose grace period has ended."/>
    <field name="defersRemoval" id="3" type="BooleanType" sinceVersion="5"
      description="The orders stop trading, and only later steps remove them."/>
  </sbe:message>

  <sbe:message name="AuditInput" id="42" description="Follows a command's inputs. The payload is its UTF-8 text.">
    <field name="commandId" id="1" type="int64"/>
    <field name="operatorName" id="2" type="OperatorName"/>
  </sbe:message>

  <sbe:message name="RecoveryInput" id="43" description="Saved entries may be lost: renumbers, notifies and cancels.">
    <field name="recoveryNumber" id="1" type="uint16" description="No effect unless it is the highest so far."/>
    <field name="keepsOpenOrders" id="2" type="BooleanType" sinceVersion="4"/>
  </sbe:message>

  <sbe:message name="PartitionRulesInput" id="44" description="Sets the rules and limits of the inputs that follow.">
    <field name="maxOpenOrdersPerSession" id="1" type="int32"/>
    <field name="maxOpenOrders" id="2" type="int32"/>
    <field name="maxSweepOrders" id="3" type="int32"/>
    <field name="rulesVersion" id="4" type="uint16" description="Never lower than before."/>
  </sbe:message>

  <sbe:message name="PackedOrdersInput" id="45" description="The payload is OrderInputs; see PackedOrders.java."/>

  <sbe:message name="MarkInput" id="46" sinceVersion="3" description="IDs that a gateway has refused to a login without highestSentOrderId.">
    <field name="highestOrderId" id="1" type="int64"/>
    <field name="session" id="2" type="int32"/>
    <field name="loginNumber" id="3" type="int32" description="No effect unless it is the current login."/>
  </sbe:message>

  <sbe:message name="ReferencePriceInput" id="47" description="No effect if the symbol is not listed.">
    <field name="symbol" id="1" type="int64"/>
    <field name="referencePrice" id="2" type="int32" description="Applies instead of the last price until a trade."/>
  </sbe:message>

  <sbe:message name="DelistInput" id="48" description="Keeps a listed symbol closed, or ends that.">
    <field name="symbol" id="1" type="int64"/>
    <field name="delisted" id="2" type="BooleanType"/>
  </sbe:message>

  <sbe:message name="MemberNameInput" id="150" sinceVersion="4" description="Sets how fills name a session's member.">
    <field name="session" id="1" type="int32"/>
    <field name="member" id="2" type="MemberName"/>
  </sbe:message>
</sbe:messageSchema>
