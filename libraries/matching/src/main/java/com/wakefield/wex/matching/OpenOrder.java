package com.wakefield.wex.matching;

/** What names an open order for its whole life, whatever replaces follow. */
public record OpenOrder(int session, long firstOrderId, long symbol) {}
