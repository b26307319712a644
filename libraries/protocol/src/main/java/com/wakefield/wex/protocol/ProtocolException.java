package com.wakefield.wex.protocol;

/** A peer sent a malformed or unexpected message. Thrown by a frame handler, it closes that connection only. */
public final class ProtocolException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public ProtocolException(String message) {
        super(message);
    }
}
