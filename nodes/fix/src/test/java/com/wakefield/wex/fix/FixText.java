package com.wakefield.wex.fix;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.FieldNotFound;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.field.RefSeqNum;

/** Converts between FIX messages and the notation of the tests, such as {@code 35=D|11=A}. */
public final class FixText {
    private static final List<DataDictionary> DICTIONARIES =
            List.of(loadDictionary("FIX44.xml", false), loadDictionary("../../docs/fix/WEX-FIX44.xml", true));

    private FixText() {}

    public static Map<Integer, String> parseFields(String text) {
        Map<Integer, String> fields = new LinkedHashMap<>();
        for (String field : text.split("[|\001]", -1)) {
            if (!field.isEmpty()) {
                String[] tagAndValue = field.split("=", 2);
                fields.put(Integer.valueOf(tagAndValue[0]), tagAndValue[1]);
            }
        }
        return fields;
    }

    public static boolean isHeaderTag(int tag) {
        return DICTIONARIES.get(0).isHeaderField(tag);
    }

    /** Adds BeginString, BodyLength and CheckSum to {@code body}, whose every field ends with a bar. */
    public static String frameBody(String body) {
        String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\001');
        return message + "10=%03d\001".formatted(message.chars().sum() % 256);
    }

    /** Fails unless QuickFIX/J accepts {@code message} under the standard dictionary and under the exchange's. */
    static void validateMessage(String message) {
        for (DataDictionary dictionary : DICTIONARIES) {
            assertThatCode(() -> dictionary.validate(parseMessage(message, dictionary)))
                    .as(message)
                    .doesNotThrowAnyException();
        }
    }

    /** A RefSeqNum repeats the member's MsgSeqNum, which may have 63 bits. QuickFIX/J validates only 31. */
    private static Message parseMessage(String text, DataDictionary dictionary) throws InvalidMessage, FieldNotFound {
        Message message = new Message(text, dictionary, true);
        if (message.isSetField(RefSeqNum.FIELD)
                && Long.parseLong(message.getString(RefSeqNum.FIELD)) > Integer.MAX_VALUE) {
            message.setInt(RefSeqNum.FIELD, Integer.MAX_VALUE);
        }
        return message;
    }

    private static DataDictionary loadDictionary(String location, boolean checksUserDefinedFields) {
        try {
            DataDictionary dictionary = new DataDictionary(location);
            dictionary.setCheckUserDefinedFields(checksUserDefinedFields);
            return dictionary;
        } catch (ConfigError e) {
            throw new IllegalStateException(e);
        }
    }
}
