package com.wakefield.wex.config.accounts;

import static java.util.stream.Collectors.toMap;

import com.wakefield.wex.config.csv.CsvReader;
import com.wakefield.wex.config.csv.CsvText;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.protocol.MarketRules;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * removed-sessions.csv: the member of each session whose account has been removed. The day's trades still need its
 * name, and another member must not get the number, with which it could replay that session's reports.
 */
public final class RemovedSessionsFile {
    public static final String NAME = "removed-sessions.csv";

    private RemovedSessionsFile() {}

    public static void write(Path directory, Map<Integer, String> membersBySession) {
        TextFiles.write(
                directory.resolve(NAME),
                CsvText.format(
                        List.of("session", "member"),
                        membersBySession.entrySet(),
                        entry -> List.of(entry.getKey(), entry.getValue())));
    }

    /**
     * Reads the optional file of {@code directory}. It leaves out a session that its member has again in
     * {@code accounts}.
     */
    public static Map<Integer, String> read(Path directory, List<Account> accounts) {
        Map<Integer, String> membersBySession = new TreeMap<>();
        if (Files.notExists(directory.resolve(NAME))) {
            return membersBySession;
        }
        Map<Integer, String> currentMembers = accounts.stream().collect(toMap(Account::session, Account::member));
        try (CsvReader csv = CsvReader.open(directory.resolve(NAME), "session", "member")) {
            while (csv.nextRow()) {
                int session = csv.getInt(csv.findColumn("session"), 1, MarketRules.MAX_SESSION);
                String member = csv.getRequiredText(csv.findColumn("member"));
                String currentMember = currentMembers.get(session);
                if (currentMember == null) {
                    membersBySession.put(session, member);
                } else if (!currentMember.equals(member)) {
                    throw csv.createError("session " + session + " belonged to " + member + "; give " + currentMember
                            + " an unused number in " + CredentialsFile.NAME);
                }
            }
        }
        return membersBySession;
    }
}
