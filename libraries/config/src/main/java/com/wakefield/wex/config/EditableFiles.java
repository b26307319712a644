package com.wakefield.wex.config;

import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.text.AtomicFile;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files at the top of a cluster directory, which operators read and edit. They follow the {@link PublishedCopies}.
 * Each step of an update can be repeated, and the older copies are removed last, so any process can finish one.
 */
final class EditableFiles {
    private static final Logger LOG = LoggerFactory.getLogger(EditableFiles.class);
    private static final String PREVIOUS_DIRECTORY_NAME = "config.previous";
    private static final String HISTORY_DIRECTORY_NAME = "config.history";
    private static final String REPLACED_EDITS_FILE_NAME = "config.replaced-edits";

    private final Path path;
    private final PublishedCopies copies;
    private final Supplier<ClusterDirectory> opener;

    EditableFiles(Path path, PublishedCopies copies, Supplier<ClusterDirectory> opener) {
        this.path = path;
        this.copies = copies;
        this.opener = opener;
    }

    /** Returns false if there is no copy, or if these files were replaced with newer ones from another host. */
    boolean hasPublishedCopy() {
        ConfigOrdinal own = ConfigFiles.readOrdinal(path);
        ConfigOrdinal newest = copies.findNewest();
        if (newest.equals(ConfigOrdinal.NONE)) {
            return false;
        }
        Optional<String> clusterId = ConfigFiles.readClusterId(path);
        if (clusterId.isPresent() && !clusterId.equals(copies.readNewest(ConfigFiles::readClusterId))) {
            throw createForeignCopyError();
        }
        return own.revision() <= newest.revision() || newest.follows(own);
    }

    InputException createForeignCopyError() {
        return new InputException(
                path.resolve(PublishedCopies.DIRECTORY_NAME),
                "belongs to another cluster than " + ClusterFile.NAME
                        + " describes; undo the edit of that file, or delete this directory if you have replaced the cluster");
    }

    List<String> listNamesNotInHistory(ConfigFiles files) {
        List<String> names = new ArrayList<>(files.textsByName().keySet());
        Path historyPath = path.resolve(HISTORY_DIRECTORY_NAME);
        new FileSystemDisk(historyPath)
                .listFiles().stream()
                        .filter(change -> change.startsWith("before-"))
                        .forEach(change -> names.retainAll(files.listEditedNames(historyPath.resolve(change))));
        return names;
    }

    boolean needsUpdate() {
        return hasPublishedCopy() && (copies.listOrdinals().size() > 1 || isOlderThan(copies.findNewest()));
    }

    /** A cluster file that was restored alone has the current revision, and an earlier day. */
    boolean isOlderThan(ConfigOrdinal ordinal) {
        ConfigOrdinal own = ConfigFiles.readOrdinal(path);
        return own.revision() < ordinal.revision()
                || (own.dayCounter() != ConfigOrdinal.NONE.dayCounter() && ordinal.follows(own));
    }

    /** Replaces the files with the newest copy. The caller must hold the directory's lock. */
    void updateFiles() {
        addCopyOfUnknownRevision();
        List<ConfigFiles> versions = copies.listOrdinals().stream()
                .map(ordinal -> ConfigFiles.read(copies.getPath(ordinal)))
                .toList();
        ConfigFiles newest = versions.get(versions.size() - 1);
        // A directory that is copied over a lost cluster's or a rehearsal's keeps the files that only that one had.
        boolean followsRestore = versions.get(0).toOrdinal().restoreTimeMs()
                != newest.toOrdinal().restoreTimeMs();
        if (followsRestore || isOlderThan(newest.toOrdinal())) {
            List<String> editedNames = new ArrayList<>(ConfigFiles.NAMES);
            versions.forEach(version -> editedNames.retainAll(version.listEditedNames(path)));
            keepEdits(editedNames, newest.revision());
            newest.write(path);
        }
        for (int index = 0; index < versions.size() - 1; index++) {
            ConfigFiles oldFiles = versions.get(index);
            ConfigFiles newFiles = versions.get(index + 1);
            if (oldFiles.revision() < newFiles.revision()) {
                keepReplacedFiles(oldFiles, newFiles);
                if (oldFiles.toOrdinal().dayCounter() < newFiles.toOrdinal().dayCounter()) {
                    PastDays.writeDirectory(opener.get(), oldFiles);
                }
            }
            copies.removeCopy(oldFiles.toOrdinal());
        }
    }

    /** Returns where the edits are kept that updates have replaced since the last call. */
    List<Path> takeReplacedEdits() {
        List<String> lines = readReplacedEdits();
        if (!lines.isEmpty()) {
            new FileSystemDisk(path).delete(REPLACED_EDITS_FILE_NAME);
        }
        return lines.stream().map(path::resolve).toList();
    }

    /** Without the copy that the files derive from, no edit can be recognized, so they count as that copy. */
    private void addCopyOfUnknownRevision() {
        ConfigOrdinal own = ConfigFiles.readOrdinal(path);
        if (own.dayCounter() != ConfigOrdinal.NONE.dayCounter()
                && copies.findNewest().follows(own)
                && copies.listOrdinals().stream().noneMatch(ordinal -> ordinal.revision() == own.revision())) {
            copies.addCopy(ConfigFiles.read(path), copyPath -> {});
        }
    }

    void keepEdits(List<String> editedNames, long newRevision) {
        if (editedNames.isEmpty()) {
            return;
        }
        Path editsPath = path.resolve(HISTORY_DIRECTORY_NAME).resolve("edits-before-" + newRevision);
        Set<String> lines = new LinkedHashSet<>(readReplacedEdits());
        try {
            FileSystemDisk.createSyncedDirectory(editsPath);
            for (String name : editedNames) {
                if (Files.exists(path.resolve(name))) {
                    try (AtomicFile copy = new AtomicFile(editsPath.resolve(name), TextFiles.SECRET_MODE)) {
                        Files.copy(path.resolve(name), copy.getOutput());
                        copy.commit();
                    }
                }
                lines.add(path.relativize(editsPath.resolve(name)).toString());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot keep the edited files in " + editsPath + ": " + e, e);
        }
        TextFiles.write(path.resolve(REPLACED_EDITS_FILE_NAME), String.join("\n", lines) + "\n");
        LOG.warn("a newer revision replaces the unpublished edits of {}, which are kept in {}", editedNames, editsPath);
    }

    private List<String> readReplacedEdits() {
        Path file = path.resolve(REPLACED_EDITS_FILE_NAME);
        return Files.exists(file) ? TextFiles.read(file).lines().toList() : List.of();
    }

    /** A command's rewrite drops comments and extra columns, of which these files may be the only copy. */
    private void keepReplacedFiles(ConfigFiles oldFiles, ConfigFiles newFiles) {
        Path historyPath = path.resolve(HISTORY_DIRECTORY_NAME);
        Path changePath = historyPath.resolve("before-" + newFiles.revision());
        if (Files.exists(changePath.resolve(ConfigFiles.REVISION_FILE_NAME))) {
            return;
        }
        oldFiles.write(path.resolve(PREVIOUS_DIRECTORY_NAME));
        Map<String, String> replacedTexts = new HashMap<>(oldFiles.textsByName());
        replacedTexts.keySet().retainAll(oldFiles.listDifferences(newFiles));
        if (!replacedTexts.isEmpty()) {
            new ConfigFiles(oldFiles.revision(), replacedTexts).write(changePath);
            new FileSystemDisk(historyPath).syncDirectory();
        }
    }
}
