package com.wakefield.wex.replication.metadata;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.wakefield.wex.config.cluster.ClusterDay;
import com.wakefield.wex.transport.disk.Disk;
import com.wakefield.wex.transport.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** The {@link DataIdentity} of a data directory, as text that operators can read. Its last line is a CRC-32C. */
public final class IdentityFile {
    public static final String NAME = "identity";

    private static final int FORMAT_VERSION = 1;
    private static final int MAX_LENGTH = 512;
    private static final Pattern ENVELOPE = Pattern.compile("(?s)(version = (\\d{1,9})\n(.*))checksum = (\\w{8})\n");
    private static final Pattern FIELDS =
            Pattern.compile("cluster_id = (\\w{16})\nday_counter = (\\d+)\ntrading_day = (\\d+)\nowner = (\\S+)\n");

    /** The first release stops before it opens any data unless this file holds a number. */
    private static final String RELEASE_GUARD_NAME = "trading-day";

    private IdentityFile() {}

    /** Returns nothing if the file is missing, damaged or unreadable. */
    public static Optional<DataIdentity> read(Disk disk) {
        Matcher envelope = ENVELOPE.matcher(readText(disk, NAME));
        if (!envelope.matches() || !envelope.group(4).equals(formatChecksum(envelope.group(1)))) {
            return Optional.empty();
        }
        FormatVersions.check(NAME, Integer.parseInt(envelope.group(2)), FORMAT_VERSION);
        return Optional.of(FIELDS.matcher(envelope.group(3)))
                .filter(Matcher::matches)
                .map(IdentityFile::parseFields);
    }

    public static void write(Disk disk, DataIdentity identity) {
        ClusterDay day = identity.day();
        String text = "version = " + FORMAT_VERSION + "\ncluster_id = " + day.formatClusterId() + "\nday_counter = "
                + day.dayCounter() + "\ntrading_day = " + day.tradingDay() + "\nowner = " + identity.owner() + "\n";
        replaceText(disk, NAME, text + "checksum = " + formatChecksum(text) + "\n");
    }

    /**
     * Keeps the first release, which would take newer formats for damage and overwrite them, from starting on
     * {@code disk}.
     */
    public static void writeReleaseGuard(Disk disk) {
        replaceText(
                disk,
                RELEASE_GUARD_NAME,
                "This directory needs a later release than the first. See the file " + NAME + ".\n");
    }

    private static DataIdentity parseFields(Matcher fields) {
        ClusterDay day = new ClusterDay(
                HexFormat.fromHexDigitsToLong(fields.group(1)),
                Integer.parseInt(fields.group(2)),
                Integer.parseInt(fields.group(3)));
        return new DataIdentity(day, fields.group(4));
    }

    private static String formatChecksum(String text) {
        CRC32C crc = new CRC32C();
        crc.update(text.getBytes(US_ASCII));
        return HexFormat.of().toHexDigits((int) crc.getValue());
    }

    private static String readText(Disk disk, String name) {
        ByteBuffer bytes = ByteBuffer.allocate(MAX_LENGTH);
        disk.openReadOnly(name).ifPresent(file -> {
            try (file) {
                file.tryRead(bytes, 0);
            }
        });
        return US_ASCII.decode(bytes.flip()).toString();
    }

    private static void replaceText(Disk disk, String name, String text) {
        if (readText(disk, name).equals(text)) {
            return;
        }
        String temporaryName = name + ".tmp";
        disk.delete(temporaryName);
        try (DiskFile file = disk.open(temporaryName)) {
            file.write(US_ASCII.encode(text), 0);
            file.sync();
        }
        disk.rename(temporaryName, name);
        disk.syncDirectory();
    }
}
