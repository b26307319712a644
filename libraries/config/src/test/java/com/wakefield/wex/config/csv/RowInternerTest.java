package com.wakefield.wex.config.csv;

import static org.assertj.core.api.Assertions.assertThat;

import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.config.text.TextFiles;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class RowInternerTest {
    /** The two usernames have the same hash code. */
    private static final String TEXT = "session,member,protocol,username,password\n1,m,native,an,p1\n2,m,native,c0,";

    @Test
    void shouldCreateOnlyTheChangedAccountsAgain(@TempDir Path directory) {
        Path file = directory.resolve(CredentialsFile.NAME);
        TextFiles.write(file, TEXT + "old\n");
        List<Account> oldAccounts = CredentialsFile.read(file);
        TextFiles.write(file, TEXT + "new\n");

        List<Account> accounts = CredentialsFile.read(file);

        assertThat(accounts.get(0)).isSameAs(oldAccounts.get(0));
        assertThat(accounts.get(1).credentials().password()).isEqualTo("new");
    }
}
