package com.wakefield.wex.cli.admin;

import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.accounts.OperatorsFile;
import com.wakefield.wex.config.accounts.Secrets;
import com.wakefield.wex.config.text.Names;
import com.wakefield.wex.transport.Credentials;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change operators.csv. */
final class OperatorCommands {
    private OperatorCommands() {}

    @Command(name = "add-operator", description = "Adds an operator, with a generated secret in D/operators.csv.")
    static final class AddOperator extends AdminSubcommand {
        @Parameters(paramLabel = "NAME")
        private String name;

        @Option(names = "--rotate", description = "Replaces the secret if the operator exists.")
        private boolean rotate;

        @Override
        protected void runCommand(AdminClient client) {
            Credentials added = new Credentials(Names.requireValid(name), Secrets.generateSecret());
            changeConfigUnconditionally(
                    client,
                    draft -> editOperators(
                            draft,
                            operators ->
                                    operators.merge(name, added, (existing, unused) -> rotate ? added : existing)));
        }
    }

    @Command(name = "remove-operator", description = "Revokes another operator.")
    static final class RemoveOperator extends AdminSubcommand {
        @Parameters(paramLabel = "NAME")
        private String name;

        @Override
        protected void runCommand(AdminClient client) {
            if (name.equals(client.getOperatorName())) {
                throw new IllegalArgumentException("only another operator can remove " + name);
            }
            changeConfigUnconditionally(
                    client,
                    draft -> editOperators(draft, operators -> {
                        if (operators.remove(name) == null) {
                            printProgress(
                                    "warning: there is no operator " + name + "; there are " + operators.keySet());
                        }
                    }));
        }
    }

    private static void editOperators(ClusterDirectory draft, Consumer<Map<String, Credentials>> editor) {
        Path file = draft.path().resolve(OperatorsFile.NAME);
        Map<String, Credentials> operatorsByName = new LinkedHashMap<>();
        OperatorsFile.read(file).forEach(operator -> operatorsByName.put(operator.username(), operator));
        editor.accept(operatorsByName);
        OperatorsFile.write(file, List.copyOf(operatorsByName.values()));
    }
}
