package com.wakefield.wex.cli.order;

import com.wakefield.wex.config.ClusterConfig;
import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.config.text.InputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The sessions whose reports an account may read. A drop copy's set grows when its member gets a new session. */
final class SessionWatcher {
    private final Account account;
    private final Path credentialsPath;
    private final Set<Integer> sessions = new LinkedHashSet<>();
    private Map<String, Object> fileAttributes = Map.of();

    SessionWatcher(Path directory, ClusterConfig config, Account account) {
        this.account = account;
        this.credentialsPath = directory.resolve(CredentialsFile.NAME);
        if (account.protocol().isTrading()) {
            sessions.add(account.session());
        } else {
            addMemberSessions(config.accounts());
            config.removedSessions().forEach((session, member) -> {
                if (member.equals(account.member())) {
                    sessions.add(session);
                }
            });
        }
    }

    /** Returns the sessions, after reading the credentials file again if it has changed. */
    Set<Integer> pollSessions() {
        if (!account.protocol().isTrading()) {
            try {
                Map<String, Object> attributes = Files.readAttributes(credentialsPath, "fileKey,lastModifiedTime,size");
                if (!attributes.equals(fileAttributes)) {
                    addMemberSessions(CredentialsFile.read(credentialsPath));
                    fileAttributes = attributes;
                }
            } catch (IOException | UncheckedIOException | InputException e) {
                // The file is being edited, and cannot be published in this state. The next call reads it again.
                fileAttributes = Map.of();
            }
        }
        return sessions;
    }

    private void addMemberSessions(List<Account> accounts) {
        accounts.stream()
                .filter(other -> other.protocol().isTrading() && other.member().equals(account.member()))
                .forEach(other -> sessions.add(other.session()));
    }
}
