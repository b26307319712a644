package com.wakefield.wex.cli.backup;

import static java.util.stream.Collectors.toMap;

import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The published configuration in a backup. It has the accounts without their passwords, and no operators. */
record BackupConfig(Path path) {
    private static final String ACCOUNTS_FILE_NAME = "accounts.csv";
    private static final String OMITTED_PASSWORD = "omitted";

    void writeFiles(ConfigFiles files, List<Account> accounts) throws IOException {
        FileSystemDisk.createSyncedDirectory(path);
        files.withoutSecrets().write(path);
        CredentialsFile.write(
                path.resolve(ACCOUNTS_FILE_NAME),
                accounts.stream()
                        .map(account -> account.withPassword(OMITTED_PASSWORD))
                        .toList());
    }

    ConfigFiles readFiles() {
        return ConfigFiles.read(path);
    }

    /**
     * Returns the accounts with their passwords in {@code knownAccounts}. Any other gets a new password, and is passed
     * to {@code onNewPassword}.
     */
    List<Account> readAccounts(List<Account> knownAccounts, Consumer<Account> onNewPassword) {
        Map<Account, Account> knownByLogin = knownAccounts.stream()
                .collect(toMap(account -> account.withPassword(OMITTED_PASSWORD), account -> account));
        SecureRandom random = new SecureRandom();
        List<Account> accounts = new ArrayList<>();
        for (Account stored : CredentialsFile.read(path.resolve(ACCOUNTS_FILE_NAME))) {
            Account account = knownByLogin.get(stored);
            if (account == null) {
                account = stored.withPassword(Accounts.generatePassword(stored.protocol(), random));
                onNewPassword.accept(account);
            }
            accounts.add(account);
        }
        return accounts;
    }
}
