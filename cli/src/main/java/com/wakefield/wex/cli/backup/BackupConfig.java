package com.wakefield.wex.cli.backup;

import com.wakefield.wex.config.Account;
import com.wakefield.wex.config.ConfigFiles;
import com.wakefield.wex.config.CredentialsFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The published configuration in a backup. It has the accounts without their passwords, and no operators. */
record BackupConfig(Path path) {
    private static final String ACCOUNTS_FILE_NAME = "accounts.csv";
    private static final String OMITTED_PASSWORD = "omitted";

    void writeFiles(ConfigFiles files, List<Account> accounts) throws IOException {
        Files.createDirectories(path);
        files.withoutSecrets().write(path);
        CredentialsFile.write(
                path.resolve(ACCOUNTS_FILE_NAME),
                accounts.stream()
                        .map(account -> account.withPassword(OMITTED_PASSWORD))
                        .toList());
    }
}
