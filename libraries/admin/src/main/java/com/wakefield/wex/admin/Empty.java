package com.wakefield.wex.admin;

/** The request or reply of an {@link Operation} that has nothing to say. */
public record Empty() {}
