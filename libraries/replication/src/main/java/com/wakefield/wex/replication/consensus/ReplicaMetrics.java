package com.wakefield.wex.replication.consensus;

import com.wakefield.wex.protocol.codec.ReplicaRole;
import com.wakefield.wex.replication.storage.Storage;
import com.wakefield.wex.transport.metrics.MetricSink;

/** Derives a replica's metrics from the state that the protocol keeps anyway. */
record ReplicaMetrics(ReplicaState state, PeerSet peerSet, Storage<?> storage) {
    void collectMetrics(MetricSink sink, long nowNs) {
        long endPosition = storage.getJournal().getEndPosition();
        sink.addGauge("epoch", "The replica's epoch. Each election and handover raises it.", state.getEpoch());
        sink.addGauge("journal_bytes", "The length of the journal, before compression.", endPosition);
        sink.addGauge(
                "journal_unapplied_bytes",
                "The journal entries that this replica has not yet applied.",
                endPosition - storage.getApplier().getPosition());
        sink.addGauge(
                "journal_unsynced_bytes",
                "The journal entries that are not yet synced to disk.",
                Math.max(0, endPosition - storage.getSyncer().getSyncedPosition()));
        sink.addGauge(
                "output_unwritten_bytes",
                "The output log's records that are only in memory.",
                storage.getOutputLog().getEndPosition() - storage.getOutputLog().getWrittenPosition());
        storage.getFailures().collectMetrics(sink);
        if (state.isPrimary()) {
            collectBackupMetrics(sink, endPosition, nowNs);
        }
    }

    private void collectBackupMetrics(MetricSink sink, long endPosition, long nowNs) {
        int copyCount = 1;
        for (Peer peer : peerSet.getPeers()) {
            sink.addGauge(
                    "backup_lag_bytes",
                    "The journal entries that a backup lacked at its last heartbeat. Only on a primary.",
                    Math.max(0, endPosition - peer.getLastKnownEndPosition()),
                    "backup",
                    Integer.toString(peer.getIndex()));
            if (peer.isAlive(nowNs) && peer.hasRole(ReplicaRole.BACKUP)) {
                copyCount++;
            }
        }
        sink.addGauge("journal_copies", "The primary and its responsive backups. Only on a primary.", copyCount);
    }
}
