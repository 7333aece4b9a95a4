package io.epochlog.controller.client;

import io.epochlog.runtime.OperatorException;

/** The broker was refused or superseded. Thrown on the state thread, which stops the process. */
public final class RegistrationException extends OperatorException {
    public RegistrationException(String message) {
        super(message);
    }
}
