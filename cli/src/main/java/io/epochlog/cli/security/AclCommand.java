package io.epochlog.cli.security;

import io.epochlog.cli.common.AdminCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.metadata.security.Acl;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** ACLs, through the stock admin client. */
@Command(
        name = "acl",
        description = "Add, list and remove ACLs.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {AclCommand.AddCommand.class, AclCommand.ListCommand.class, AclCommand.RemoveCommand.class})
public final class AclCommand {
    record AclRow(
            String principal,
            AclPermissionType permission,
            AclOperation operation,
            ResourceType resourceType,
            String resourceName,
            PatternType pattern,
            String host) {}

    /** The options that name exact ACLs: each operation on each resource. */
    static final class Selection {
        @Parameters(
                paramLabel = "PRINCIPAL",
                description = "User name or certificate subject, with or without User:, or * for all.")
        String principal;

        @Option(
                names = "--operation",
                paramLabel = "OPERATION",
                required = true,
                split = ",",
                description =
                        "read, write, create, delete, alter, describe, describe-configs, alter-configs, idempotent-write or all.")
        List<String> operationNames = new ArrayList<>();

        @Option(names = "--topic", paramLabel = "TOPIC", description = "Topic name, or * for all. Repeatable.")
        List<String> topics = new ArrayList<>();

        @Option(names = "--group", paramLabel = "GROUP", description = "Group ID, or * for all. Repeatable.")
        List<String> groups = new ArrayList<>();

        @Option(
                names = "--transactional-id",
                paramLabel = "ID",
                description = "Transactional ID, or * for all. Repeatable.")
        List<String> transactionalIds = new ArrayList<>();

        @Option(names = "--cluster", description = "The cluster as a resource.")
        boolean includesCluster;

        @Option(names = "--prefixed", description = "The names are prefixes.")
        boolean prefixed;

        @Option(names = "--deny", description = "Deny instead of allow.")
        boolean denying;

        @Option(names = "--host", paramLabel = "ADDRESS", description = "IP address of the client. Default: any.")
        String host = Acl.WILDCARD;

        List<AclBinding> listBindings() {
            List<ResourcePattern> resources = new ArrayList<>();
            PatternType pattern = prefixed ? PatternType.PREFIXED : PatternType.LITERAL;
            topics.forEach(name -> resources.add(new ResourcePattern(ResourceType.TOPIC, name, pattern)));
            groups.forEach(name -> resources.add(new ResourcePattern(ResourceType.GROUP, name, pattern)));
            transactionalIds.forEach(
                    name -> resources.add(new ResourcePattern(ResourceType.TRANSACTIONAL_ID, name, pattern)));
            if (includesCluster) {
                resources.add(new ResourcePattern(ResourceType.CLUSTER, Resource.CLUSTER_NAME, PatternType.LITERAL));
            }
            if (resources.isEmpty()) {
                throw new CommandException("name a resource with --topic, --group, --transactional-id or --cluster");
            }
            String fullName = principal.startsWith(Acl.USER_PREFIX) ? principal : Acl.USER_PREFIX + principal;
            return operationNames.stream()
                    .map(name -> new AccessControlEntry(
                            fullName,
                            host,
                            parseOperation(name),
                            denying ? AclPermissionType.DENY : AclPermissionType.ALLOW))
                    .flatMap(entry -> resources.stream().map(resource -> new AclBinding(resource, entry)))
                    .toList();
        }

        private static AclOperation parseOperation(String name) {
            AclOperation operation = AclOperation.fromString(name.strip().replace('-', '_'));
            if (operation.isUnknown() || operation == AclOperation.ANY) {
                throw new CommandException("unknown operation '" + name + "'; see --help");
            }
            return operation;
        }
    }

    private static void printAcls(OutputOptions output, Collection<AclBinding> bindings) {
        List<AclRow> rows = bindings.stream()
                .map(acl -> new AclRow(
                        acl.entry().principal(),
                        acl.entry().permissionType(),
                        acl.entry().operation(),
                        acl.pattern().resourceType(),
                        acl.pattern().name(),
                        acl.pattern().patternType(),
                        acl.entry().host()))
                .sorted(Comparator.comparing(AclRow::toString))
                .toList();
        Table table = new Table("PRINCIPAL", "PERMISSION", "OPERATION", "RESOURCE-TYPE", "NAME", "PATTERN", "HOST");
        rows.forEach(row -> table.addRow(
                row.principal(),
                row.permission(),
                row.operation(),
                row.resourceType(),
                row.resourceName(),
                row.pattern(),
                row.host()));
        output.print(rows, () -> table);
    }

    @Command(name = "add", description = "Add ACLs, and print them.")
    static final class AddCommand extends AdminCommand {
        @Mixin
        Selection selection;

        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            List<AclBinding> bindings = selection.listBindings();
            admin.createAcls(bindings).all().get();
            printAcls(output, bindings);
        }
    }

    @Command(
            name = "remove",
            description = "Remove the ACLs that the same arguments add, and print those that existed.")
    static final class RemoveCommand extends AdminCommand {
        @Mixin
        Selection selection;

        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            Collection<AclBinding> removed = admin.deleteAcls(selection.listBindings().stream()
                            .map(AclBinding::toFilter)
                            .toList())
                    .all()
                    .get();
            if (removed.isEmpty()) {
                throw new CommandException("no such ACL exists; 'epochlog acl list' shows them");
            }
            printAcls(output, removed);
        }
    }

    @Command(name = "list", description = "List all ACLs.")
    static final class ListCommand extends AdminCommand {
        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            printAcls(output, admin.describeAcls(AclBindingFilter.ANY).values().get());
        }
    }
}
