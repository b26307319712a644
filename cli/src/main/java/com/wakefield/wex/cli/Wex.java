package com.wakefield.wex.cli;

import com.wakefield.wex.cli.admin.AdminCommand;
import com.wakefield.wex.cli.book.BookCommand;
import com.wakefield.wex.cli.cluster.ClusterCommand;
import com.wakefield.wex.cli.cluster.NodeCommand;
import com.wakefield.wex.cli.journal.JournalCommand;
import com.wakefield.wex.cli.order.OrderCommand;
import com.wakefield.wex.config.Release;
import com.wakefield.wex.load.chaos.ChaosCommand;
import com.wakefield.wex.load.chaos.DemoCommand;
import com.wakefield.wex.load.check.CheckCommand;
import com.wakefield.wex.load.history.HistoryCommand;
import com.wakefield.wex.load.run.LoadCommand;
import com.wakefield.wex.load.run.SummaryCommand;
import com.wakefield.wex.load.workload.WorkloadCommand;
import java.io.PrintWriter;
import java.nio.file.FileSystemException;
import java.util.List;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code wex} command. */
@Command(
        name = "wex",
        description = "The trading core of the Wakefield Equities Exchange.",
        versionProvider = Wex.VersionProvider.class,
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT)
public final class Wex {
    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"wex " + Release.VERSION};
        }
    }

    private Wex() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine(selectSubcommands(arguments.length > 0 ? arguments[0] : ""))
                .execute(arguments));
    }

    /** Modeling every command by reflection would dominate the start of a node or a status query. */
    private static List<Class<?>> selectSubcommands(String name) {
        if (name.equals("node")) {
            // A node's class path lacks the commands of wex-load.
            return List.of(NodeCommand.class);
        }
        List<Class<?>> named = listSubcommands().stream()
                .filter(type -> type.getAnnotation(Command.class).name().equals(name))
                .filter(type -> type != CommandLine.HelpCommand.class && type != AutoComplete.GenerateCompletion.class)
                .toList();
        return named.isEmpty() ? listSubcommands() : named;
    }

    private static List<Class<?>> listSubcommands() {
        return List.of(
                DemoCommand.class,
                ClusterCommand.class,
                NodeCommand.class,
                AdminCommand.class,
                BookCommand.class,
                OrderCommand.class,
                LoadCommand.class,
                SummaryCommand.class,
                WorkloadCommand.class,
                CheckCommand.class,
                HistoryCommand.class,
                ChaosCommand.class,
                JournalCommand.class,
                AutoComplete.GenerateCompletion.class,
                CommandLine.HelpCommand.class);
    }

    /** Returns the parser of all commands. */
    public static CommandLine createCommandLine() {
        return createCommandLine(listSubcommands());
    }

    private static CommandLine createCommandLine(List<Class<?>> subcommands) {
        CommandLine commandLine = new CommandLine(new Wex());
        subcommands.forEach(commandLine::addSubcommand);
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler((exception, arguments) -> reportUsageError(exception))
                .setExecutionExceptionHandler(Wex::reportFailure);
    }

    /** Omits the list of options, which would scroll the cause off the screen. */
    private static int reportUsageError(ParameterException exception) {
        CommandLine commandLine = exception.getCommandLine();
        PrintWriter errors = commandLine.getErr();
        errors.println("wex: " + String.valueOf(exception.getMessage()).replaceFirst("^Error: ", ""));
        if (UnmatchedArgumentException.printSuggestions(exception, errors)
                || commandLine.getSubcommands().isEmpty()) {
            errors.println("See '" + commandLine.getCommandSpec().qualifiedName() + " --help'.");
        } else {
            commandLine.usage(errors);
        }
        return CommandLine.ExitCode.USAGE;
    }

    private static int reportFailure(Exception exception, CommandLine commandLine, ParseResult parseResult) {
        if (System.getenv("WEX_DEBUG") != null) {
            exception.printStackTrace(commandLine.getErr());
        }
        // The message of a FileSystemException can be just a path, with the cause only in the class name.
        boolean needsClassName = exception.getMessage() == null || exception instanceof FileSystemException;
        commandLine.getErr().println("wex: " + (needsClassName ? exception : exception.getMessage()));
        return exception instanceof CommandLine.IExitCodeGenerator generator ? generator.getExitCode() : 1;
    }
}
