package com.wakefield.wex.config.accounts;

import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.config.csv.CsvText;
import com.wakefield.wex.config.csv.RowInterner;
import com.wakefield.wex.config.text.EnumNames;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.protocol.MarketRules;
import com.wakefield.wex.transport.Credentials;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** credentials.csv: one {@link Account} a row. */
public final class CredentialsFile {
    public static final String NAME = "credentials.csv";

    private static final String[] COLUMNS = {"session", "member", "protocol", "username", "password"};
    private static final RowInterner<Account> INTERNER = new RowInterner<>();

    private CredentialsFile() {}

    public static List<Account> read(Path file) {
        return INTERNER.readRows(file, NAME, text -> parseText(file, text));
    }

    private static List<Account> parseText(Path file, String text) {
        List<Account> accounts = new ArrayList<>();
        try (CsvReader csv = CsvReader.openText(file, text, List.of(COLUMNS))) {
            while (csv.nextRow()) {
                Account account = readAccount(csv);
                csv.requireUnique("session " + account.session());
                csv.requireUnique("username " + account.credentials().username().toLowerCase(Locale.ROOT));
                accounts.add(INTERNER.internRow(account));
            }
        }
        if (accounts.isEmpty()) {
            throw new InputException(file, "expected at least one account");
        }
        return INTERNER.retainRows(accounts);
    }

    public static void write(Path file, List<Account> accounts) {
        TextFiles.writeSecret(file, CsvText.format(List.of(COLUMNS), accounts, CredentialsFile::listCells));
    }

    private static List<?> listCells(Account account) {
        return List.of(
                account.session(),
                account.member(),
                EnumNames.format(account.protocol()),
                account.credentials().username(),
                account.credentials().password());
    }

    private static Account readAccount(CsvReader csv) {
        int session = csv.getInt(csv.findColumn("session"), 1, MarketRules.MAX_SESSION);
        String member = csv.getRequiredText(csv.findColumn("member"));
        AccessProtocol protocol = csv.getEnum(csv.findColumn("protocol"), AccessProtocol.values());
        String password = csv.getRequiredText(csv.findColumn("password"));
        Credentials credentials =
                csv.parseValue(csv.findColumn("username"), username -> new Credentials(username, password));
        if (protocol == AccessProtocol.ITCH
                && (credentials.username().length() > Accounts.MAX_ITCH_USERNAME_LENGTH
                        || password.length() > Accounts.MAX_ITCH_PASSWORD_LENGTH)) {
            throw csv.createError("an itch username has at most " + Accounts.MAX_ITCH_USERNAME_LENGTH
                    + " characters and an itch password at most " + Accounts.MAX_ITCH_PASSWORD_LENGTH);
        }
        return new Account(session, member, protocol, credentials);
    }
}
