package io.epochlog.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.errors.DisconnectException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A request removes the credentials of the mechanisms that it omits, so a failure between two would lock the user out. */
class UserCommandTest {
    private final List<ScramMechanism> firstRequestMechanisms = new ArrayList<>();

    @BeforeEach
    void disconnectAfterFirstRequest(@TempDir Path directory) throws IOException {
        UserCommand.SetPasswordCommand command = new UserCommand.SetPasswordCommand();
        command.name = "admin";
        command.passwordFile = Files.writeString(directory.resolve("password"), "new-password");
        Admin admin = (Admin) Proxy.newProxyInstance(
                Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, (_, _, arguments) -> {
                    for (Object alteration : (List<?>) arguments[0]) {
                        firstRequestMechanisms.add(((UserScramCredentialUpsertion) alteration)
                                .credentialInfo()
                                .mechanism());
                    }
                    throw new DisconnectException();
                });
        assertThatThrownBy(() -> command.runCommand(admin)).isInstanceOf(DisconnectException.class);
    }

    @Test
    void setsAllMechanismsInOneRequest() {
        assertThat(firstRequestMechanisms)
                .containsExactlyInAnyOrder(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512);
    }
}
