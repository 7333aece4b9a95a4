package io.epochlog.cli.security;

import io.epochlog.cli.common.AdminCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialAlteration;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.errors.ResourceNotFoundException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** SASL users, through the stock admin client. */
@Command(
        name = "user",
        description = "Create, list and delete SASL users.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            UserCommand.SetPasswordCommand.class,
            UserCommand.ListCommand.class,
            UserCommand.DeleteCommand.class
        })
public final class UserCommand {
    /** Kafka's default, which brokers also name for an unknown user. Another count would show that the user exists. */
    private static final int ITERATION_COUNT = 4_096;

    record UserSummary(String name, List<String> mechanisms) {}

    @Command(name = "set-password", description = "Create a user, or change its password, for every SASL mechanism.")
    static final class SetPasswordCommand extends AdminCommand {
        @Parameters(paramLabel = "USER", description = "User name.")
        String name;

        @Option(
                names = "--password-file",
                paramLabel = "FILE",
                required = true,
                description = "File whose only line is the password; /dev/stdin reads a pipe.")
        Path passwordFile = Path.of("");

        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            String password = readPassword();
            // The broker applies one request's changes of a user atomically.
            admin.alterUserScramCredentials(List.of(
                            createUpsertion(ScramMechanism.SCRAM_SHA_256, password),
                            createUpsertion(ScramMechanism.SCRAM_SHA_512, password)))
                    .all()
                    .get();
            output.print(Map.of("name", name), () -> "Set the password of user " + Table.formatCell(name) + ".");
        }

        private UserScramCredentialUpsertion createUpsertion(ScramMechanism mechanism, String password) {
            return new UserScramCredentialUpsertion(
                    name, new ScramCredentialInfo(mechanism, ITERATION_COUNT), password);
        }

        private String readPassword() {
            try {
                String password = Files.readString(passwordFile)
                        .replaceFirst("^\\uFEFF", "")
                        .strip();
                if (password.lines().count() != 1) {
                    throw new CommandException(passwordFile + " must hold the password as its only line");
                }
                return password;
            } catch (IOException e) {
                throw new CommandException("cannot read " + passwordFile + " as UTF-8: " + e, e);
            }
        }
    }

    @Command(name = "list", description = "List the users.")
    static final class ListCommand extends AdminCommand {
        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            List<UserSummary> users = new TreeMap<>(
                            admin.describeUserScramCredentials().all().get())
                    .values().stream()
                            .map(user -> new UserSummary(
                                    user.name(),
                                    user.credentialInfos().stream()
                                            .map(info -> info.mechanism().mechanismName())
                                            .toList()))
                            .toList();
            Table table = new Table("USER", "MECHANISMS");
            users.forEach(user -> table.addRow(user.name(), user.mechanisms()));
            output.print(users, () -> table);
        }
    }

    @Command(name = "delete", description = "Delete a user. Its ACLs stay.")
    static final class DeleteCommand extends AdminCommand {
        @Parameters(paramLabel = "USER", description = "User name.")
        String name;

        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            List<UserScramCredentialAlteration> deletions = listMechanisms(admin).stream()
                    .<UserScramCredentialAlteration>map(mechanism -> new UserScramCredentialDeletion(name, mechanism))
                    .toList();
            admin.alterUserScramCredentials(deletions).all().get();
            output.print(Map.of("deleted", name), () -> "Deleted user " + Table.formatCell(name) + ".");
        }

        /** Returns all mechanisms for an unknown user, because only a deletion reports the brokers that still have it. */
        private List<ScramMechanism> listMechanisms(Admin admin) throws ExecutionException, InterruptedException {
            try {
                return admin
                        .describeUserScramCredentials(List.of(name))
                        .description(name)
                        .get()
                        .credentialInfos()
                        .stream()
                        .map(ScramCredentialInfo::mechanism)
                        .toList();
            } catch (ExecutionException e) {
                if (e.getCause() instanceof ResourceNotFoundException) {
                    return List.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512);
                }
                throw e;
            }
        }
    }
}
