package com.wakefield.wex.client;

/** The last report that was processed from one stream: the reports of one session in one partition. */
public record StreamPosition(int session, int partition, long lastReportSequence) {}
