package com.wakefield.wex.fix.dictionary;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The exchange's data dictionary, docs/fix/WEX-FIX44.xml, in tables that are indexed by tag and by MsgType. */
public final class FixDictionary {
    public static final FixDictionary INSTANCE = DictionaryParser.parseResource("WEX-FIX44.xml");

    /** Stands for MsgType AF. It is the field separator, so no message has it. */
    public static final char ORDER_MASS_STATUS_REQUEST = 1;

    /** Stands for any other MsgType of several characters. */
    public static final char OTHER_MSG_TYPE = 0;

    private static final int MAX_STANDARD_TAG = 956;

    /** Retired or never assigned. */
    private static final Set<Integer> UNDEFINED_STANDARD_TAGS = Set.of(
            20, 24, 46, 47, 51, 76, 86, 92, 101, 109, 125, 166, 173, 174, 175, 176, 177, 178, 179, 180, 181, 182, 183,
            184, 185, 186, 187, 204, 205, 219, 261, 314, 319, 370, 439, 440, 449, 450, 653, 809);

    /** Those that start with U are private to a counterparty. */
    private static final Pattern STANDARD_MSG_TYPE = Pattern.compile("[0-9A-HJ-NP-Za-z]|A[A-Z]|B[A-H]|U.+");

    private final @Nullable FieldDefinition[] fieldsByTag;
    private final int[] lengthTagsByDataTag;
    private final @Nullable MessageDefinition[] messagesByType = new MessageDefinition[Byte.MAX_VALUE + 1];

    FixDictionary(Map<String, FieldDefinition> fieldsByName, Map<Character, MessageDefinition> messages) {
        Collection<FieldDefinition> fields = fieldsByName.values();
        int tagLimit = fields.stream().mapToInt(FieldDefinition::tag).max().orElseThrow() + 1;
        fieldsByTag = new FieldDefinition[tagLimit];
        lengthTagsByDataTag = new int[tagLimit];
        for (FieldDefinition field : fields) {
            fieldsByTag[field.tag()] = field;
            FieldDefinition data = fieldsByName.get(field.name().replaceFirst("Len(gth)?$", ""));
            if (data != null && data.type() == FieldType.DATA && field.type() == FieldType.INTEGER) {
                lengthTagsByDataTag[data.tag()] = field.tag();
            }
        }
        messages.forEach((msgType, message) -> messagesByType[msgType] = message);
    }

    /** Returns the character of {@code msgType}, or the one that stands for it. */
    public static char encodeMsgType(CharSequence msgType) {
        if (msgType.length() == 1) {
            return msgType.charAt(0);
        }
        return "AF".contentEquals(msgType) ? ORDER_MASS_STATUS_REQUEST : OTHER_MSG_TYPE;
    }

    /** Returns a number above every tag of the dictionary. */
    public int getTagLimit() {
        return fieldsByTag.length;
    }

    public @Nullable FieldDefinition findField(int tag) {
        return tag >= 0 && tag < fieldsByTag.length ? fieldsByTag[tag] : null;
    }

    /** Returns the tag that holds the length of the data field {@code tag}, or 0 if that is no data field. */
    public int findLengthTag(int tag) {
        return tag >= 0 && tag < lengthTagsByDataTag.length ? lengthTagsByDataTag[tag] : 0;
    }

    public @Nullable MessageDefinition findMessage(char msgType) {
        return msgType < messagesByType.length ? messagesByType[msgType] : null;
    }

    /** Returns whether FIX 4.4 or the exchange defines {@code tag}, for any message. */
    public boolean isDefinedTag(int tag) {
        return findField(tag) != null || (tag > 0 && tag <= MAX_STANDARD_TAG && !UNDEFINED_STANDARD_TAGS.contains(tag));
    }

    /** Returns whether {@code msgType} is valid in FIX 4.4, whether or not the exchange supports it. */
    public static boolean isStandardMsgType(CharSequence msgType) {
        return STANDARD_MSG_TYPE.matcher(msgType).matches();
    }
}
