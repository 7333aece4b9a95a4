package io.epochlog.kafka.session;

import io.epochlog.kafka.codec.RequestReader;

/** The handler of an API whose requests can be handled straight from the read buffer. Called on the state thread. */
public interface InPlaceHandler extends RequestDecoder {
    /** Returns the reader on which the caller opens a request. Both other methods expect it before the first topic. */
    RequestReader getReader();

    /** Returns whether the content of the well-formed request is valid. */
    boolean validateRequest();

    void startRequest(Exchange exchange);
}
