package com.wakefield.wex.load.check;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.wakefield.wex.checker.digest.Digest;
import com.wakefield.wex.config.text.AtomicFile;
import com.wakefield.wex.config.text.InputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A {@link Digest} on disk: a line with the format version, then JSON, all compressed with gzip. */
final class DigestFile {
    private static final int VERSION = 5;
    private static final String MAGIC = "wex-digest ";
    private static final byte[] HEADER = (MAGIC + VERSION + "\n").getBytes(StandardCharsets.US_ASCII);
    private static final JsonMapper JSON = JsonMapper.builder()
            .visibility(PropertyAccessor.GETTER, Visibility.NONE)
            .visibility(PropertyAccessor.FIELD, Visibility.ANY)
            .build();

    private DigestFile() {}

    /** Replaces only an earlier digest, since a mistyped {@code file} may be the only copy of something else. */
    static void write(Path file, Digest digest) throws IOException {
        if (Files.exists(file) && Files.size(file) > 0 && !isDigest(file)) {
            throw new InputException(file, "exists and is not a digest; choose another file for --write-digest");
        }
        try (AtomicFile target = new AtomicFile(file)) {
            try (OutputStream output = new GZIPOutputStream(target.getOutput())) {
                output.write(HEADER);
                JSON.writeValue(output, digest);
            }
            target.commit();
        }
    }

    static Digest read(Path file) {
        try (InputStream compressed = Files.newInputStream(file);
                InputStream input = new GZIPInputStream(compressed)) {
            if (!Arrays.equals(input.readNBytes(HEADER.length), HEADER)) {
                throw new InputException(file, "not a digest of format version " + VERSION);
            }
            // Reading to the end verifies the gzip checksum.
            return JSON.readerFor(Digest.class)
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readValue(input);
        } catch (IOException e) {
            throw new InputException(file, "not an output directory or an intact digest file: " + e);
        }
    }

    private static boolean isDigest(Path file) {
        try (InputStream compressed = Files.newInputStream(file);
                InputStream input = new GZIPInputStream(compressed)) {
            return new String(input.readNBytes(MAGIC.length()), StandardCharsets.US_ASCII).equals(MAGIC);
        } catch (IOException e) {
            return false;
        }
    }
}
