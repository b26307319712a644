package com.wakefield.wex.load.run;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.wakefield.wex.config.text.InputException;
import com.wakefield.wex.config.text.TextFiles;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The JSON files of a run. Keys are in snake case, and a histogram is HdrHistogram's compressed form in Base64. */
final class JsonFiles {
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .registerModule(new SimpleModule()
                    .addSerializer(Path.class, ToStringSerializer.instance)
                    .addSerializer(Instant.class, ToStringSerializer.instance)
                    .addSerializer(Histogram.class, new StdDelegatingSerializer(new HistogramEncoder()))
                    .addDeserializer(Histogram.class, new StdDelegatingDeserializer<>(new HistogramDecoder())));

    private JsonFiles() {}

    static String format(Object value) {
        try {
            return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void write(Path file, Object value) {
        TextFiles.write(file, format(value) + "\n");
    }

    static <T> T read(Path file, Class<T> type) {
        try {
            return MAPPER.readValue(TextFiles.read(file), type);
        } catch (JsonProcessingException e) {
            throw new InputException(file, e.getOriginalMessage());
        }
    }

    private static final class HistogramEncoder extends StdConverter<Histogram, byte[]> {
        @Override
        public byte[] convert(Histogram histogram) {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
        }
    }

    private static final class HistogramDecoder extends StdConverter<byte[], Histogram> {
        @Override
        public Histogram convert(byte[] bytes) {
            try {
                return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0);
            } catch (DataFormatException e) {
                throw new IllegalArgumentException("a histogram is corrupt: " + e.getMessage(), e);
            }
        }
    }
}
