package com.wakefield.wex.cli.admin;

import com.wakefield.wex.admin.Empty;
import com.wakefield.wex.cli.admin.client.AdminClient;
import com.wakefield.wex.cli.admin.client.MatcherStatuses;
import com.wakefield.wex.cli.admin.client.Primaries;
import com.wakefield.wex.cli.admin.options.AdminSubcommand;
import com.wakefield.wex.cli.output.TextTable;
import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.ClusterDirectory;
import com.wakefield.wex.config.accounts.AccessProtocol;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.config.accounts.DisabledMembersFile;
import com.wakefield.wex.config.accounts.MemberRules;
import com.wakefield.wex.config.accounts.MembersFile;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.MarketCommand.Action;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.config.text.Names;
import com.wakefield.wex.fix.inquiry.FixInquiryService;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change who may log in. They write new passwords to credentials.csv, and never print them. */
final class MemberCommands {
    private MemberCommands() {}

    @Command(name = "add-member", description = "Adds a member, or accounts to a member, and prints its accounts.")
    static final class AddMember extends AdminSubcommand {
        @Parameters(paramLabel = "MEMBER")
        private String member;

        @Option(
                names = "--accounts",
                paramLabel = "PROTOCOL",
                split = ",",
                defaultValue = "native,drop-copy",
                description = "The accounts that the member has at least afterwards: native, fix, drop-copy,"
                        + " fix-drop-copy, itch or feed, each as often as needed (default: ${DEFAULT-VALUE}).")
        private List<String> protocolNames;

        @Override
        protected void runCommand(AdminClient client) {
            ClusterConfig config = client.getConfig();
            List<Integer> journaledSessions = readJournaledSessions(client);
            Consumer<ClusterDirectory> editor = draft -> {
                Set<Integer> usedSessions = new HashSet<>(journaledSessions);
                usedSessions.addAll(draft.loadConfig().removedSessions().keySet());
                editAccounts(draft, accounts -> addAccounts(accounts, usedSessions));
            };
            if (listOwnAccounts(config.accounts()).isEmpty()
                    && config.removedSessions().containsValue(member)) {
                // Once the accounts are published, a repeat could not tell the removal's kill switch from an
                // operator's.
                client.requireNoLocalEdits();
                client.getStore().editFiles(client.getVersion().files(), 0, editor);
                new Primaries(client)
                        .executeCommands(
                                "kill-switch " + member + " --release",
                                List.of(new MarketCommand(Action.UNBLOCK, member)));
            }
            changeConfig(client, editor);
            TextTable table = new TextTable("SESSION", "PROTOCOL", "USERNAME");
            for (Account account : listOwnAccounts(client.getConfig().accounts())) {
                table.addRow(
                        account.session(),
                        EnumNames.format(account.protocol()),
                        account.credentials().username());
            }
            table.print(getOutput());
            printProgress("the passwords are in " + client.getDirectory().path().resolve(CredentialsFile.NAME));
        }

        /** A FIX shard's journal can be ahead of the partitions' after a promotion, and has drop copies too. */
        private static List<Integer> readJournaledSessions(AdminClient client) {
            List<Integer> sessions = new ArrayList<>();
            MatcherStatuses.readBeforeAddingSessions(client)
                    .getStatuses()
                    .values()
                    .forEach(status -> status.sessions().forEach(session -> sessions.add(session.session())));
            ClusterConfig config = client.getConfig();
            if (LostHistories.parse(client.getVersion().files()).includesDay(config.day())) {
                client.callNodes(
                                config.getNodes(NodeKind.FIX_GATEWAY),
                                FixInquiryService.READ_HIGHEST_SESSION,
                                new Empty())
                        .replies()
                        .values()
                        .forEach(highest -> sessions.add(highest.session()));
            }
            return sessions;
        }

        private void addAccounts(List<Account> accounts, Set<Integer> usedSessions) {
            List<Account> ownAccounts = listOwnAccounts(accounts);
            if (ownAccounts.isEmpty()) {
                Names.requireValid(member);
            }
            List<AccessProtocol> missingProtocols = new ArrayList<>();
            protocolNames.forEach(name -> missingProtocols.add(EnumNames.parse(name, AccessProtocol.values())));
            ownAccounts.forEach(account -> missingProtocols.remove(account.protocol()));
            for (AccessProtocol protocol : missingProtocols) {
                accounts.add(
                        Accounts.generateNextAccount(accounts, usedSessions, member, protocol, new SecureRandom()));
            }
        }

        private List<Account> listOwnAccounts(List<Account> accounts) {
            return accounts.stream()
                    .filter(account -> account.member().equals(member))
                    .toList();
        }
    }

    @Command(
            name = "disable-member",
            description = "Ends and refuses all logins of a member, and operates its kill switch.")
    static final class DisableMember extends AdminSubcommand {
        @Parameters(paramLabel = "MEMBER")
        private String member;

        @Override
        protected void runCommand(AdminClient client) {
            changeConfigUnconditionally(
                    client,
                    draft -> editDisabledMembers(draft, member, Set::add),
                    new MarketCommand(Action.BLOCK, member));
        }
    }

    @Command(name = "enable-member", description = "Lets a member log in again, and releases its kill switch.")
    static final class EnableMember extends AdminSubcommand {
        @Parameters(paramLabel = "MEMBER")
        private String member;

        @Override
        protected void runCommand(AdminClient client) {
            changeConfig(
                    client,
                    draft -> editDisabledMembers(draft, member, Set::remove),
                    new MarketCommand(Action.UNBLOCK, member));
        }
    }

    @Command(
            name = "remove-member",
            description = "While the market is closed, deletes a member's accounts and limits, and ends its logins.")
    static final class RemoveMember extends AdminSubcommand {
        @Parameters(paramLabel = "MEMBER")
        private String member;

        @Override
        protected void runCommand(AdminClient client) {
            MatcherStatuses matchers = MatcherStatuses.readAll(client);
            matchers.requireClosedMarket("removing a member");
            // The kill switch covers a gateway that is cut off, and so still has the accounts.
            changeConfig(client, matchers.addChecks(this::removeMember), new MarketCommand(Action.BLOCK, member));
        }

        private void removeMember(ClusterDirectory draft) {
            ClusterConfig config = draft.loadConfig();
            if (!config.removedSessions().containsValue(member)) {
                Accounts.requireMember(config.accounts(), member);
            }
            Set<String> disabledMembers = DisabledMembersFile.read(draft.path(), config.accounts());
            if (disabledMembers.remove(member)) {
                DisabledMembersFile.write(draft.path(), disabledMembers);
            }
            List<MemberRules> rows = new ArrayList<>(config.members());
            if (rows.removeIf(rules -> rules.member().equals(member))) {
                MembersFile.write(draft.path().resolve(MembersFile.NAME), rows);
            }
            editAccounts(
                    draft,
                    accounts -> accounts.removeIf(account -> account.member().equals(member)));
        }
    }

    @Command(name = "rotate-credential", description = "Gives an account a new password, and ends its connections.")
    static final class RotateCredential extends AdminSubcommand {
        @Parameters(paramLabel = "USERNAME")
        private String username;

        @Override
        protected void runCommand(AdminClient client) {
            changeConfigUnconditionally(client, draft -> editAccounts(draft, this::rotatePassword));
            printProgress(
                    "the new password is in " + client.getDirectory().path().resolve(CredentialsFile.NAME));
        }

        private void rotatePassword(List<Account> accounts) {
            Account account = accounts.stream()
                    .filter(candidate -> candidate.credentials().username().equals(username))
                    .findFirst()
                    .orElseThrow(() ->
                            new IllegalArgumentException(CredentialsFile.NAME + " has no username '" + username + "'"));
            accounts.set(
                    accounts.indexOf(account),
                    account.withPassword(Accounts.generatePassword(account.protocol(), new SecureRandom())));
        }
    }

    private static void editAccounts(ClusterDirectory draft, Consumer<List<Account>> editor) {
        List<Account> accounts = new ArrayList<>(draft.loadConfig().accounts());
        editor.accept(accounts);
        CredentialsFile.write(draft.path().resolve(CredentialsFile.NAME), accounts);
    }

    private static void editDisabledMembers(
            ClusterDirectory draft, String member, BiConsumer<Set<String>, String> editor) {
        List<Account> accounts = draft.loadConfig().accounts();
        Set<String> members = DisabledMembersFile.read(draft.path(), accounts);
        editor.accept(members, Accounts.requireMember(accounts, member));
        DisabledMembersFile.write(draft.path(), members);
    }
}
