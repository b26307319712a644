package com.wakefield.wex.admin;

/**
 * One request or reply.
 *
 * @param requestId chosen by the client, and repeated in the reply
 * @param type the operation's name in a request, {@link #REPLY} or {@link #REFUSAL} in a reply, or {@link #PAGE}
 * @param body the operation's request or reply as JSON, or the cause of a refusal
 */
record Envelope(long requestId, String type, String body) {
    static final String REPLY = "reply";
    static final String REFUSAL = "refusal";

    /** One of the {@link MessagePages}, which the request or reply follows with an empty body. */
    static final String PAGE = "page";
}
