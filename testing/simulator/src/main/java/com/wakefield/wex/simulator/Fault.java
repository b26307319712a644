package com.wakefield.wex.simulator;

/** The kinds of fault that a {@link FaultInjector} applies. */
enum Fault {
    CRASH(Target.ANY),
    CRASH_AT_SYSTEM_CALL(Target.ANY),
    PAUSE(Target.ANY),
    POWER_LOSS(Target.ANY),
    RESET_CONNECTIONS(Target.ANY),
    BLOCK_LINKS(Target.ANY),
    SLOW_LINKS(Target.ANY),
    LOSSY_LINKS(Target.ANY),
    CLOCK_JUMP(Target.NODE),
    EMPTY_DISK(Target.NODE),
    OLD_DISK(Target.NODE),
    BIT_FLIP(Target.NODE),
    FULL_DISK(Target.NODE),
    SLOW_DISK(Target.NODE),
    SLOW_WORKERS(Target.NODE),
    SLOW_MACHINE(Target.NODE),
    GRACEFUL_STOP(Target.NODE),
    DELETED_FILES(Target.REPLICA),
    STALLED_SYNCS(Target.REPLICA),
    BLOCKED_WRITES(Target.REPLICA),
    FAILED_SYNC(Target.REPLICA),
    FAILED_ARCHIVE(Target.REPLICA),
    LOST_ARCHIVE(Target.REPLICA),
    LOST_WRITE(Target.REPLICA),
    OVERLAID_COPY(Target.REPLICA),
    FAILOVER(Target.REPLICA),
    HANDOVER(Target.REPLICA),
    REPLICA_SET_CRASH(Target.REPLICA),
    REPLICA_SET_POWER_LOSS(Target.REPLICA),
    FOREIGN_DISK(Target.REPLICA),
    REPLACE_MACHINE(Target.REPLICA),
    STANDBY_LOGIN(Target.TRADER),
    RETRY_STORM(Target.TRADER),
    RETRY_AND_RECONNECT(Target.TRADER),
    CANCEL_AND_RECONNECT(Target.TRADER),
    OVERLOAD(Target.TRADER),
    LARGE_MASS_CANCEL(Target.TRADER);

    /** What a fault can be applied to. */
    enum Target {
        ANY,
        NODE,
        REPLICA,
        TRADER
    }

    private final Target target;

    Fault(Target target) {
        this.target = target;
    }

    Target getTarget() {
        return target;
    }
}
