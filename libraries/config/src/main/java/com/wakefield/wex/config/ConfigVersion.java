package com.wakefield.wex.config;

import com.wakefield.wex.config.accounts.OperatorsFile;
import com.wakefield.wex.config.market.EndedDaysFile;
import com.wakefield.wex.config.market.LostHistories;
import com.wakefield.wex.transport.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** One consistent reading of a cluster directory: the text of its files, and what they mean to a node. */
public record ConfigVersion(
        ConfigFiles files,
        ClusterDirectory directory,
        ClusterConfig config,
        List<Credentials> operators,
        List<EndedDaysFile.EndedDay> endedDays,
        Optional<SiteFile> site) {
    /** Parses the CSV files of {@code filesPath}, for the cluster file and the secret of {@code directory}. */
    static ConfigVersion read(ClusterDirectory directory, Path filesPath) {
        return read(directory, filesPath, filesPath);
    }

    /** Takes the accounts' passwords and the operators from {@code secretsPath} instead. */
    static ConfigVersion read(ClusterDirectory directory, Path filesPath, Path secretsPath) {
        ConfigFiles files = ConfigFiles.read(filesPath);
        // Refuses an invalid edit before a node parses it.
        LostHistories.read(filesPath.resolve(LostHistories.FILE_NAME));
        return new ConfigVersion(
                files,
                directory,
                directory.loadNodeConfig(filesPath, secretsPath),
                OperatorsFile.read(secretsPath.resolve(OperatorsFile.NAME)),
                EndedDaysFile.read(filesPath),
                SiteFile.find(files));
    }

    /** A single site is active. */
    public SiteFile.Role getSiteRole() {
        return site.map(SiteFile::role).orElse(SiteFile.Role.ACTIVE);
    }

    public long getRevision() {
        return files.revision();
    }
}
