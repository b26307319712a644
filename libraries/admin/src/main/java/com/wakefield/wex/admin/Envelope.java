package com.wakefield.wex.admin;

/**
 * One request or reply.
 *
 * @param requestId chosen by the client, and repeated in the reply
 * @param type the operation's name in a request; {@link #REPLY}, {@link #PAGE} or {@link #REFUSAL} in a reply
 * @param body the operation's request or reply as JSON, or the cause of a refusal
 */
record Envelope(long requestId, String type, String body) {
    static final String REPLY = "reply";
    static final String REFUSAL = "refusal";

    /** One of the {@link ReplyPages}, which a {@link #REPLY} with an empty body follows. */
    static final String PAGE = "page";
}
