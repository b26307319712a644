package com.wakefield.wex.config.accounts;

import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.config.csv.CsvText;
import com.wakefield.wex.config.text.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** disabled-members.csv: the members whose accounts may not log in. The file is optional. */
public final class DisabledMembersFile {
    public static final String NAME = "disabled-members.csv";

    private DisabledMembersFile() {}

    /** Reads the file of the cluster directory {@code directory}, whose accounts are {@code accounts}. */
    public static Set<String> read(Path directory, List<Account> accounts) {
        Set<String> members = new TreeSet<>();
        if (Files.exists(directory.resolve(NAME))) {
            try (CsvReader csv = CsvReader.open(directory.resolve(NAME), "member")) {
                while (csv.nextRow()) {
                    members.add(
                            csv.parseValue(csv.findColumn("member"), name -> Accounts.requireMember(accounts, name)));
                }
            }
        }
        return members;
    }

    public static void write(Path directory, Set<String> members) {
        TextFiles.write(directory.resolve(NAME), CsvText.format(List.of("member"), members, List::of));
    }
}
