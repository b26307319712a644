package com.wakefield.wex.partition;

import com.wakefield.wex.partition.MarketOperations.AuditRecord;
import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.codec.AuditInputDecoder;
import com.wakefield.wex.protocol.control.ControlInputs;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.DirectBuffer;

/** The day's operator commands. They are part of the replicated state, so that showing them needs no journal scan. */
final class AuditTrail {
    /** Up to 2,000 characters, which end with a whole word if possible. */
    private static final Pattern RECORD_TEXT = Pattern.compile("(?s).{1,2000}(?: |\\z)|.{2000}");

    private final List<AuditRecord> records = new ArrayList<>();

    /** Splits a command line into texts that each fit a journal input. An ellipsis marks both sides of a split. */
    static List<String> splitText(String text) {
        List<String> texts = new ArrayList<>();
        for (Matcher part = RECORD_TEXT.matcher(text); part.find(); ) {
            texts.add((part.start() > 0 ? "... " : "") + part.group() + (part.end() < text.length() ? "..." : ""));
        }
        return texts.isEmpty() ? List.of(text) : texts;
    }

    static List<DirectBuffer> encodeRecords(long commandId, String operator, String text) {
        List<String> texts = splitText(text);
        List<DirectBuffer> inputs = new ArrayList<>();
        for (int index = 0; index < texts.size(); index++) {
            // The last record has the command's own ID, which marks it as complete.
            inputs.add(ControlInputs.encodeAudit(commandId - (texts.size() - 1 - index), operator, texts.get(index)));
        }
        return inputs;
    }

    List<AuditRecord> copyRecords() {
        return List.copyOf(records);
    }

    int getRecordCount() {
        return records.size();
    }

    AuditRecord getRecord(int index) {
        return records.get(index);
    }

    void addRecord(long timestampNs, Frame input) {
        AuditInputDecoder audit = input.decode(new AuditInputDecoder());
        records.add(new AuditRecord(audit.commandId(), timestampNs, audit.operatorName(), input.getPayloadText(audit)));
    }

    void writeTo(DataOutput snapshot) throws IOException {
        snapshot.writeInt(records.size());
        for (AuditRecord record : records) {
            snapshot.writeLong(record.commandId());
            snapshot.writeLong(record.timestampNs());
            snapshot.writeUTF(record.operator());
            snapshot.writeUTF(record.text());
        }
    }

    void readFrom(DataInput snapshot) throws IOException {
        for (int remaining = snapshot.readInt(); remaining > 0; remaining--) {
            records.add(
                    new AuditRecord(snapshot.readLong(), snapshot.readLong(), snapshot.readUTF(), snapshot.readUTF()));
        }
    }
}
