package com.wakefield.wex.checker.reference;

/** The state of one session in one partition. */
final class ReferenceSession {
    int loginNumber;
    long highestOrderId;
    long lastReportSequence;
    int openOrderCount;
}
