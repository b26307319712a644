package com.wakefield.wex.fix.message;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SessionRejectReasonValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import com.wakefield.wex.fix.dictionary.FieldDefinition;
import com.wakefield.wex.fix.dictionary.FieldRule;
import com.wakefield.wex.fix.dictionary.FieldRule.Section;
import com.wakefield.wex.fix.dictionary.FieldType;
import com.wakefield.wex.fix.dictionary.FieldUse;
import com.wakefield.wex.fix.dictionary.FixDictionary;
import com.wakefield.wex.fix.dictionary.MessageDefinition;
import java.util.List;

/** Checks members' messages against the dictionary, in one pass and without allocating. */
public final class MessageValidator {
    /** The result of {@link #validate} for a message that the exchange supports entirely. */
    public static final int NO_REFUSED_TAG = 0;

    private static final FixDictionary DICTIONARY = FixDictionary.INSTANCE;

    private int refusedTag;

    /**
     * Returns the first tag that is valid in FIX, but that the dictionary refuses, or whose value it refuses. The body
     * of a valid message type that is not in the dictionary is not checked.
     *
     * @throws InvalidFieldException if the message is not valid FIX
     */
    public int validate(Fields fields) {
        refusedTag = NO_REFUSED_TAG;
        MessageDefinition message = DICTIONARY.findMessage(fields.getMsgType());
        if (message == null) {
            if (!FixDictionary.isStandardMsgType(fields.getValue(FIX44Tags.MsgType))) {
                throw new InvalidFieldException(
                        FIX44Tags.MsgType, SessionRejectReasonValues.InvalidMsgType, "is not a FIX 4.4 message type");
            }
        } else if (!message.ignoresOtherFields()) {
            checkFields(message, fields);
            checkRequiredFields(message, fields);
        }
        return refusedTag;
    }

    private void checkFields(MessageDefinition message, Fields fields) {
        if (fields.getMalformedDataTag() != 0) {
            throw InvalidFieldException.forSyntax(fields.getMalformedDataTag(), FieldType.DATA);
        }
        Section section = Section.HEADER;
        for (int index = 0; index < fields.getCount(); ) {
            int tag = fields.getValueAt(index).getTag();
            FieldRule rule = message.findRule(tag);
            if (rule == null) {
                throw createUnknownTagException(tag);
            }
            if (rule.section().compareTo(section) < 0 || isFramingTag(tag)) {
                throw new InvalidFieldException(
                        tag,
                        SessionRejectReasonValues.TagSpecifiedOutOfRequiredOrder,
                        "is out of order: the header precedes the body, and the body the trailer");
            }
            if (rule.groupTag() != FieldRule.NO_GROUP) {
                throw createGroupOrderException(rule);
            }
            section = rule.section();
            index = checkField(message, fields, rule, fields.getValue(tag), index);
        }
    }

    /** Returns the index after the field, and after its entries if it starts a repeating group. */
    private int checkField(MessageDefinition message, Fields fields, FieldRule rule, FieldValue value, int index) {
        FieldDefinition field = rule.definition();
        if (!value.hasSyntax(field.type())) {
            throw InvalidFieldException.forSyntax(field.tag(), field.type());
        }
        if (rule.isGroupCount()) {
            return checkGroup(message, fields, rule, index);
        }
        if (rule.use() == FieldUse.REFUSED) {
            refuse(rule);
        } else if (!field.supportedValues().isEmpty()) {
            checkEnumeration(rule, value);
        } else if (field.tag() == FIX44Tags.DeliverToCompID && !value.contentEquals(MessageWriter.EXCHANGE_COMP_ID)) {
            // An enumeration in the dictionary would make engines refuse the reversed route of a reject.
            refuse(rule);
        }
        return index + 1;
    }

    private int checkGroup(MessageDefinition message, Fields fields, FieldRule countRule, int countIndex) {
        int groupTag = countRule.definition().tag();
        int entryCount = 0;
        int previousIndexInGroup = Integer.MAX_VALUE;
        int index = countIndex + 1;
        while (index < fields.getCount()) {
            FieldValue value = fields.getValueAt(index);
            FieldRule rule = message.findRule(value.getTag());
            if (rule == null) {
                throw createUnknownTagException(value.getTag());
            }
            if (rule.groupTag() != groupTag) {
                break;
            }
            if (rule.indexInGroup() == 0) {
                entryCount++;
                if (countRule.use() == FieldUse.REFUSED) {
                    refuse(countRule);
                }
            } else if (rule.indexInGroup() <= previousIndexInGroup) {
                throw createGroupOrderException(rule);
            }
            if (value.isEmpty()) {
                throw InvalidFieldException.forEmptyValue(value.getTag());
            }
            previousIndexInGroup = rule.indexInGroup();
            index = checkField(message, fields, rule, value, index);
        }
        if (fields.getValueAt(countIndex).parseInteger() != entryCount) {
            throw new InvalidFieldException(
                    groupTag,
                    SessionRejectReasonValues.IncorrectNumInGroupCountForRepeatingGroup,
                    "must be " + entryCount + ", the number of entries that follow it");
        }
        return index;
    }

    private void checkEnumeration(FieldRule rule, FieldValue value) {
        int start = 0;
        if (rule.definition().type() == FieldType.MULTIPLE_VALUES) {
            for (int index = 0; index < value.length(); index++) {
                if (value.charAt(index) == ' ') {
                    checkEnumerationValue(rule, value, start, index);
                    start = index + 1;
                }
            }
        } else if (rule.definition().type() == FieldType.INTEGER) {
            while (start < value.length() - 1 && value.charAt(start) == '0') {
                start++;
            }
        }
        checkEnumerationValue(rule, value, start, value.length());
    }

    private void checkEnumerationValue(FieldRule rule, FieldValue value, int start, int end) {
        FieldDefinition field = rule.definition();
        if (containsRegion(field.supportedValues(), value, start, end)) {
            return;
        }
        if (!field.refusesOtherValues() && !containsRegion(field.refusedValues(), value, start, end)) {
            throw InvalidFieldException.forValue(field.tag(), String.join(" or ", field.supportedValues()));
        }
        if (rule.use() != FieldUse.IGNORED) {
            refuse(rule);
        }
    }

    private void refuse(FieldRule rule) {
        if (refusedTag == NO_REFUSED_TAG) {
            refusedTag = rule.definition().tag();
        }
    }

    private static void checkRequiredFields(MessageDefinition message, Fields fields) {
        for (int index = 0; index < message.getRequiredTagCount(); index++) {
            int tag = message.getRequiredTag(index);
            if (!fields.hasField(tag) && !isFramingTag(tag)) {
                throw InvalidFieldException.forMissingTag(tag);
            }
        }
    }

    /** The {@link MessageReader} consumes these. */
    private static boolean isFramingTag(int tag) {
        return tag == FIX44Tags.BeginString || tag == FIX44Tags.BodyLength || tag == FIX44Tags.CheckSum;
    }

    private static boolean containsRegion(List<String> texts, FieldValue value, int start, int end) {
        for (int index = 0; index < texts.size(); index++) {
            if (value.regionEquals(start, end, texts.get(index))) {
                return true;
            }
        }
        return false;
    }

    private static InvalidFieldException createUnknownTagException(int tag) {
        return DICTIONARY.isDefinedTag(tag)
                ? new InvalidFieldException(
                        tag,
                        SessionRejectReasonValues.TagNotDefinedForThisMessageType,
                        "is not defined for this message type")
                : new InvalidFieldException(
                        tag, SessionRejectReasonValues.InvalidTagNumber, "is not defined in FIX 4.4");
    }

    private static InvalidFieldException createGroupOrderException(FieldRule rule) {
        return new InvalidFieldException(
                rule.definition().tag(),
                SessionRejectReasonValues.RepeatingGroupFieldsOutOfOrder,
                "is out of order in the repeating group of tag " + rule.groupTag());
    }
}
