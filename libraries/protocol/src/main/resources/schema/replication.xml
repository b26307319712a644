<?xml version="1.0" encoding="UTF-8"?>
<!-- Between the replicas of one replica set, and from them to followers. Message types 70 to 99. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
  package="com.wakefield.wex.protocol.codec" id="5" version="5" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>

  <types>
    <type name="Generations" primitiveType="int32" length="3"/>
    <type name="HistoryIds" primitiveType="int64" length="3"/>
    <enum name="VotePhase" encodingType="uint8">
      <validValue name="PRE_VOTE">1</validValue>
      <validValue name="VOTE">2</validValue>
      <validValue name="CONFIRM">3</validValue>
    </enum>
    <enum name="FollowResult" encodingType="uint8">
      <validValue name="ACCEPTED">1</validValue>
      <validValue name="TRUNCATE">2</validValue>
      <validValue name="INSTALL_SNAPSHOT">3</validValue>
    </enum>
    <enum name="LogKind" encodingType="uint8">
      <validValue name="JOURNAL">1</validValue>
      <validValue name="OUTPUT">2</validValue>
    </enum>
  </types>

  <sbe:message name="HistoryInput" id="140"
    description="A journal input: the first entry after a cold election, and of a day. A state machine may ignore it.">
    <field name="historyId" id="1" type="int64"/>
    <field name="savedPosition" id="2" type="int64" description="The end of the entries known to be saved before."/>
  </sbe:message>

  <sbe:message name="PeerStatus" id="70" description="The first message, the heartbeat, and the answer to recovery.">
    <field name="epoch" id="1" type="int64"/>
    <field name="lastEpoch" id="2" type="int64" description="Of the journal's last entry."/>
    <field name="endPosition" id="3" type="int64"/>
    <field name="syncedEpoch" id="4" type="int64" description="With syncedPosition: what the journal once held."/>
    <field name="syncedPosition" id="5" type="int64"/>
    <field name="appliedPosition" id="6" type="int64"/>
    <field name="stateHash" id="7" type="int64" description="At appliedPosition."/>
    <field name="sentNs" id="8" type="int64" description="On the sender's monotonic clock."/>
    <field name="echoedNs" id="9" type="int64" description="The last sentNs received on this connection, or 0."/>
    <field name="generations" id="10" type="Generations"/>
    <field name="role" id="11" type="ReplicaRole"/>
    <field name="divergentPeerCount" id="12" type="uint8" description="Peers whose stateHash differs."/>
    <field name="recordedSavedPosition" id="20" type="OptionalInt64" sinceVersion="2" description="Even if lost since."/>
    <field name="priority" id="30" type="OptionalUint16" sinceVersion="3" description="As a primary, by its node's measure."/>
    <field name="journalLost" id="31" type="BooleanType" sinceVersion="3"
      description="The sender started without a journal that it may once have had, and has not recovered since."/>
    <field name="journalOutdated" id="32" type="BooleanType" sinceVersion="3"
      description="The sender started with a backup of its journal, and has not recovered since."/>
    <field name="historyIds" id="34" type="HistoryIds" sinceVersion="4"
      description="The last of the journal; that of the last cold vote; the last of the journal that got that vote. The payload has the third for earlier votes too."/>
    <field name="hasHistory" id="60" type="BooleanType" sinceVersion="4"
      description="The sender can read both logs from the start of the day. Only version 4 acts on it."/>
    <field name="echoDelayNs" id="35" type="OptionalInt64" sinceVersion="4" description="From the arrival of echoedNs until sentNs."/>
    <field name="machineDelayNs" id="36" type="OptionalInt64" sinceVersion="4" description="See HealthMeter.java."/>
    <field name="diskHeadroomPercent" id="61" type="OptionalUint16" sinceVersion="5"
      description="What remains of the backlog of unwritten records at which a primary slows down."/>
  </sbe:message>

  <sbe:message name="HandoverNotice" id="190" sinceVersion="4" description="From a primary: store the next epoch now."/>

  <sbe:message name="VoteRequest" id="71">
    <field name="nonce" id="1" type="int64" description="Also the ID of the history that the election may start."/>
    <field name="epoch" id="2" type="int64" description="The epoch that the candidate would lead."/>
    <field name="lastEpoch" id="3" type="int64"/>
    <field name="endPosition" id="4" type="int64"/>
    <field name="phase" id="5" type="VotePhase"/>
    <field name="cold" id="6" type="BooleanType"/>
    <field name="lastHistoryId" id="7" type="int64" description="Of the candidate's journal."/>
  </sbe:message>

  <sbe:message name="VoteResponse" id="72">
    <field name="nonce" id="1" type="int64"/>
    <field name="epoch" id="2" type="int64" description="The voter's current epoch."/>
    <field name="generations" id="3" type="Generations"/>
    <field name="phase" id="4" type="VotePhase"/>
    <field name="granted" id="5" type="BooleanType"/>
    <field name="lastEpoch" id="6" type="OptionalInt64" sinceVersion="4" description="With endPosition: the voter's journal."/>
    <field name="endPosition" id="7" type="OptionalInt64" sinceVersion="4"/>
  </sbe:message>

  <sbe:message name="FollowRequest" id="73" description="Asks the primary for the entries after endPosition.">
    <field name="epoch" id="1" type="int64"/>
    <field name="lastEpoch" id="2" type="int64"/>
    <field name="endPosition" id="3" type="int64"/>
    <field name="acceptsSnapshot" id="4" type="BooleanType"/>
  </sbe:message>

  <sbe:message name="FollowResponse" id="74">
    <field name="epoch" id="1" type="int64"/>
    <field name="commonEpoch" id="2" type="int64" description="The primary's highest epoch up to lastEpoch."/>
    <field name="position" id="3" type="int64" description="The end of commonEpoch, or the snapshot's position."/>
    <field name="result" id="4" type="FollowResult"/>
    <field name="commonEpochChecksum" id="5" type="OptionalInt32" sinceVersion="2" description="Of its first entry."/>
  </sbe:message>

  <sbe:message name="Append" id="75" description="The payload is zero or more whole, consecutive entries.">
    <field name="epoch" id="1" type="int64"/>
    <field name="storedPosition" id="2" type="int64" description="The end of the primary's own copy."/>
    <field name="savedPosition" id="3" type="int64"/>
  </sbe:message>

  <sbe:message name="AppendAck" id="76" description="Sent only by a backup that counts as a copy.">
    <field name="epoch" id="1" type="int64"/>
    <field name="storedPosition" id="2" type="int64"/>
    <field name="appliedPosition" id="3" type="OptionalInt64" sinceVersion="4"/>
  </sbe:message>

  <sbe:message name="SnapshotRequest" id="77">
    <field name="position" id="1" type="int64"/>
    <field name="fileOffset" id="2" type="int64"/>
  </sbe:message>

  <sbe:message name="SnapshotChunk" id="78" description="The payload is 128 KiB of the file, or less at its end.">
    <field name="position" id="1" type="int64"/>
    <field name="fileOffset" id="2" type="int64"/>
  </sbe:message>

  <sbe:message name="RepairRequest" id="79">
    <field name="position" id="1" type="int64"/>
    <field name="limitPosition" id="2" type="int64"/>
    <field name="log" id="3" type="LogKind"/>
  </sbe:message>

  <sbe:message name="RepairResponse" id="80" description="The payload is whole records; empty if the peer has none.">
    <field name="position" id="1" type="int64"/>
    <field name="log" id="2" type="LogKind"/>
  </sbe:message>

  <sbe:message name="SegmentRequest" id="160" sinceVersion="4" description="Asks for part of a compressed segment's file.">
    <field name="position" id="1" type="int64" description="The segment's first."/>
    <field name="fileOffset" id="2" type="int64"/>
    <field name="log" id="3" type="LogKind"/>
  </sbe:message>

  <sbe:message name="SegmentChunk" id="161" sinceVersion="4"
    description="The payload is 128 KiB of the file, less at its end, and empty if the peer has none.">
    <field name="position" id="1" type="int64"/>
    <field name="fileOffset" id="2" type="int64"/>
    <field name="log" id="3" type="LogKind"/>
  </sbe:message>

  <sbe:message name="Halt" id="81" description="Stops the replica set. The payload is a UTF-8 explanation."/>

  <sbe:message name="HandoverVote" id="82" description="The vote of a primary that has stepped down, for its successor.">
    <field name="epoch" id="1" type="int64" description="The epoch that the successor would lead."/>
    <field name="lastEpoch" id="2" type="int64"/>
    <field name="endPosition" id="3" type="int64" description="The vote is valid only for a journal that reaches this."/>
    <field name="generations" id="4" type="Generations"/>
  </sbe:message>

  <sbe:message name="DrainNotice" id="83" description="Follows each PeerStatus of a replica that is about to stop."/>

  <sbe:message name="FinalState" id="84"
    description="From a recovered replica at a clean stop, to one peer. That peer returns it to the next process, once.">
    <field name="epoch" id="1" type="int64"/>
    <field name="lastEpoch" id="2" type="int64"/>
    <field name="endPosition" id="3" type="int64"/>
    <field name="savedPosition" id="4" type="int64"/>
    <field name="lastChecksum" id="5" type="int32" description="Of the last entry; it covers all earlier ones."/>
    <field name="replicaIndex" id="6" type="uint8" description="Of the replica that has stopped."/>
  </sbe:message>

  <sbe:message name="UnconfirmedEntry" id="85"
    description="Follows a PeerStatus: a consumer has seen this entry as saved. The payload is its HistoryIds.">
    <field name="epoch" id="1" type="int64"/>
    <field name="endPosition" id="2" type="int64"/>
    <field name="fromFile" id="3" type="BooleanType" description="The consumer has read it from a checkpoint."/>
  </sbe:message>

  <sbe:message name="EnableCompression" id="88" description="From a follower, before it subscribes."/>

  <sbe:message name="CompressedEntries" id="89" description="SavedEntries whose payload is one Zstandard frame.">
    <field name="savedPosition" id="1" type="int64"/>
  </sbe:message>

  <sbe:message name="JournalQuery" id="90" description="From a follower. A replica that does not serve disconnects it."/>

  <sbe:message name="JournalInfo" id="92" description="The answer to JournalQuery.">
    <field name="lastEpoch" id="1" type="int64" description="Of the journal's last entry, committed or not."/>
    <field name="endPosition" id="2" type="int64"/>
    <field name="snapshotPosition" id="3" type="int64" description="Of the newest snapshot, or 0."/>
  </sbe:message>

  <sbe:message name="SubscribeOutput" id="93" description="From a follower: send this range of the output log as SavedEntries.">
    <field name="position" id="1" type="int64"/>
    <field name="limitPosition" id="2" type="int64"/>
  </sbe:message>
</sbe:messageSchema>
