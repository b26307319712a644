package com.wakefield.wex.config;

/** Which replicas of a partition send reports to a gateway. */
public enum ReplyPolicy {
    PRIMARY,
    ONE_BACKUP,
    BOTH_BACKUPS
}
