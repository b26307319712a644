package com.wakefield.wex.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import com.wakefield.wex.config.accounts.Account;
import com.wakefield.wex.config.accounts.Accounts;
import com.wakefield.wex.config.accounts.CredentialsFile;
import com.wakefield.wex.config.accounts.DisabledMembersFile;
import com.wakefield.wex.config.accounts.MembersFile;
import com.wakefield.wex.config.accounts.OperatorsFile;
import com.wakefield.wex.config.accounts.RemovedSessionsFile;
import com.wakefield.wex.config.accounts.Secrets;
import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.config.cluster.ClusterFile;
import com.wakefield.wex.config.cluster.NodeConfig;
import com.wakefield.wex.config.cluster.NodeCounts;
import com.wakefield.wex.config.cluster.NodeKind;
import com.wakefield.wex.config.market.Listing;
import com.wakefield.wex.config.market.Listings;
import com.wakefield.wex.config.market.MarketCommand;
import com.wakefield.wex.config.market.RenamedSymbolsFile;
import com.wakefield.wex.config.market.StartOfDayFile;
import com.wakefield.wex.config.market.SymbolsFile;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import com.wakefield.wex.transport.Credentials;
import com.wakefield.wex.transport.system.FileSystemDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The directory that defines a cluster and holds the logs and pid files of its local nodes. Opening it reads only the
 * cluster file, which is all that managing processes needs.
 */
public record ClusterDirectory(Path path, ClusterFile clusterFile) {
    /** Holds each replica's record that its set has begun a day. It is outside the data root on purpose. */
    public static final String START_RECORD_DIRECTORY_NAME = "started";

    public static final String SECRET_FILE_NAME = "cluster.secret";
    private static final String PID_DIRECTORY_NAME = "run";

    public ClusterDirectory {
        path = path.toAbsolutePath();
    }

    /** Reads and validates every file of the directory {@code path}, or throws an {@link InputException}. */
    public static ClusterConfig load(Path path) {
        return open(path).loadConfig();
    }

    public static boolean exists(Path path) {
        return Files.exists(path.resolve(ClusterFile.NAME));
    }

    public static ClusterDirectory open(Path path) {
        requireClusterFile(path);
        return new ClusterDirectory(path, ClusterFile.read(path.resolve(ClusterFile.NAME)));
    }

    /** Writes a new cluster's files, with balanced {@code listings} and random credentials. It overwrites nothing. */
    public static ClusterDirectory create(
            Path path, ClusterFile clusterFile, List<Listing> listings, int sessionCount, int fixSessionCount) {
        SecureRandom random = new SecureRandom();
        ClusterDay firstDay = new ClusterDay(random.nextLong(1, Long.MAX_VALUE), 1, clusterFile.tradingDay());
        ClusterDirectory directory = new ClusterDirectory(path, clusterFile.withDay(firstDay));
        directory.requireUnused();
        List<Account> accounts = Accounts.generate(sessionCount, fixSessionCount, random);
        int partitionCount = NodeCounts.of(clusterFile.nodes()).partitions();
        FileSystemDisk disk = new FileSystemDisk(path);
        SymbolsFile.write(path.resolve(SymbolsFile.NAME), Listings.assignPartitions(listings, partitionCount));
        CredentialsFile.write(path.resolve(CredentialsFile.NAME), accounts);
        TextFiles.writeSecret(path.resolve(SECRET_FILE_NAME), Secrets.generateSecret() + "\n");
        OperatorsFile.write(
                path.resolve(OperatorsFile.NAME),
                List.of(new Credentials(OperatorsFile.FIRST_OPERATOR, Secrets.generateSecret())));
        directory.clusterFile.write(path.resolve(ClusterFile.NAME));
        disk.syncDirectory();
        return directory;
    }

    /** Lists the pid files without reading the cluster file, so that nodes can be stopped after a bad edit of it. */
    public static List<Path> listPidFiles(Path path) {
        requireClusterFile(path);
        Path pidDirectory = path.resolve(PID_DIRECTORY_NAME);
        return new FileSystemDisk(pidDirectory)
                .listFiles().stream().map(pidDirectory::resolve).toList();
    }

    /** Reads the reference data and the secrets. */
    public ClusterConfig loadConfig() {
        return loadConfigWith(path, CredentialsFile.read(path.resolve(CredentialsFile.NAME)));
    }

    /**
     * Like {@link #loadConfig()} for the CSV files of {@code filesPath} and the passwords of {@code secretsPath}, but
     * disabled members get passwords that no client has, whatever its protocol.
     */
    ClusterConfig loadNodeConfig(Path filesPath, Path secretsPath) {
        List<Account> accounts = readAccounts(filesPath, secretsPath);
        Set<String> disabledMembers = DisabledMembersFile.read(filesPath, accounts);
        String unknownPassword = deriveSecret("wex-disabled-member");
        return loadConfigWith(
                filesPath,
                accounts.stream()
                        .map(account -> disabledMembers.contains(account.member())
                                ? account.withPassword(unknownPassword)
                                : account)
                        .toList());
    }

    private static List<Account> readAccounts(Path filesPath, Path secretsPath) {
        List<Account> accounts = CredentialsFile.read(filesPath.resolve(CredentialsFile.NAME));
        if (secretsPath.equals(filesPath)) {
            return accounts;
        }
        Map<Integer, Account> editedAccounts = CredentialsFile.read(secretsPath.resolve(CredentialsFile.NAME)).stream()
                .collect(toMap(Account::session, account -> account));
        return accounts.stream()
                .map(account -> {
                    Account edited = editedAccounts.getOrDefault(account.session(), account);
                    boolean isSameLogin = edited.protocol() == account.protocol()
                            && edited.member().equals(account.member())
                            && edited.credentials()
                                    .username()
                                    .equals(account.credentials().username());
                    return isSameLogin ? edited : account;
                })
                .toList();
    }

    private ClusterConfig loadConfigWith(Path filesPath, List<Account> accounts) {
        int partitionCount = NodeCounts.of(getNodes()).partitions();
        ClusterDay day = readDay();
        List<MarketCommand> startOfDayCommands = StartOfDayFile.read(filesPath.resolve(StartOfDayFile.NAME));
        // A lost cluster may have begun the same day, and its nodes' saved entries would halt this one's replicas.
        int recoveryNumber = ClusterConfig.findFirstRecoveryNumber(startOfDayCommands);
        return new ClusterConfig(
                day,
                clusterFile.settings(),
                getNodes(),
                SymbolsFile.readAssigned(filesPath.resolve(SymbolsFile.NAME), partitionCount),
                accounts,
                deriveSecret("wex-day-" + day.formatClusterId() + "-" + day.dayCounter() + "-" + day.tradingDay()
                        + (recoveryNumber == 0 ? "" : "-" + recoveryNumber)),
                clusterFile.tls(),
                MembersFile.read(filesPath.resolve(MembersFile.NAME), accounts),
                RemovedSessionsFile.read(filesPath, accounts),
                startOfDayCommands,
                RenamedSymbolsFile.read(filesPath),
                ConfigFiles.readRevision(filesPath));
    }

    /**
     * Returns the day of the cluster file. The ID that a file of version 1 lacks is derived from the cluster secret.
     */
    public ClusterDay readDay() {
        ClusterDay day = clusterFile.day();
        return day.clusterId() == ClusterDay.NO_CLUSTER_ID
                ? ClusterDay.fromDate(
                        HexFormat.fromHexDigitsToLong(deriveSecret("wex-cluster-id"), 0, 16), day.tradingDay())
                : day;
    }

    public List<NodeConfig> getNodes() {
        return clusterFile.nodes();
    }

    public Path getDataRoot() {
        return path.resolve(clusterFile.dataRoot());
    }

    public Path getDataDirectory(NodeConfig node) {
        return getDataRoot().resolve(node.name());
    }

    /** Returns the replicas that have a data directory on this host. */
    public List<NodeConfig> findLocalReplicas() {
        return getNodes().stream()
                .filter(node -> node.kind() == NodeKind.REPLICA && Files.isDirectory(getDataDirectory(node)))
                .toList();
    }

    /** Returns the cluster directory of an earlier day, with the files that it ended on. */
    public Path getPastDayDirectory(int tradingDay) {
        return path.resolve(PastDays.DIRECTORY_NAME).resolve(Integer.toString(tradingDay));
    }

    /** Returns the parent of the nodes' data directories of an earlier day. */
    public Path getPastDayDataRoot(int tradingDay) {
        return getDataRoot().resolve(Integer.toString(tradingDay));
    }

    public Path getLogDirectory() {
        return path.resolve("logs");
    }

    /** Returns the directory that {@code replica} moves compressed segments to, if the cluster file sets one. */
    public Optional<Path> findArchiveDirectory(NodeConfig replica) {
        return clusterFile
                .archiveRoot()
                .map(root -> path.resolve(root)
                        .resolve(Integer.toString(clusterFile.tradingDay()))
                        .resolve(replica.name()));
    }

    public Path getLogFile(NodeConfig node) {
        return getLogDirectory().resolve(node.name() + ".log");
    }

    public Path getPidFile(NodeConfig node) {
        return path.resolve(PID_DIRECTORY_NAME).resolve(node.name() + ".pid");
    }

    static void requireClusterFile(Path path) {
        if (!exists(path)) {
            throw new InputException(
                    path.resolve(ClusterFile.NAME),
                    "no such file; 'wex cluster start' or 'wex cluster plan' creates it");
        }
    }

    /** A new cluster must neither overwrite a file nor adopt another cluster's journals. */
    private void requireUnused() {
        Stream<Path> files = Stream.of(
                        ClusterFile.NAME, SymbolsFile.NAME, CredentialsFile.NAME, OperatorsFile.NAME, SECRET_FILE_NAME)
                .map(path::resolve);
        for (Path target : Stream.concat(files, getNodes().stream().map(this::getDataDirectory))
                .toList()) {
            if (Files.exists(target)) {
                throw new InputException(
                        target, "a new cluster would overwrite this; move it or choose another directory");
            }
        }
    }

    public String readSecret() {
        Path file = path.resolve(SECRET_FILE_NAME);
        try {
            return Secrets.requireMinLength(TextFiles.read(file).strip());
        } catch (IllegalArgumentException e) {
            throw new InputException(file, 1, String.valueOf(e.getMessage()));
        }
    }

    private String deriveSecret(String purpose) {
        return HexFormat.of().formatHex(Secrets.deriveKey(readSecret(), purpose.getBytes(UTF_8)));
    }
}
