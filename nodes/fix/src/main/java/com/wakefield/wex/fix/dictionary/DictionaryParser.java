package com.wakefield.wex.fix.dictionary;

import static java.util.Objects.requireNonNull;

import com.wakefield.wex.fix.dictionary.FieldRule.Section;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.agrona.collections.IntArrayList;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/** Reads a dictionary in QuickFIX's format, with the attributes that the comment in WEX-FIX44.xml describes. */
final class DictionaryParser {
    private static final String ALL_OTHER_VALUES = "*";

    private final Element root;
    private final Map<String, FieldDefinition> fieldsByName = new HashMap<>();
    private final Map<String, Element> componentsByName = new HashMap<>();

    private DictionaryParser(Element root) {
        this.root = root;
        for (Element field : listChildren(getSection("fields"))) {
            fieldsByName.put(field.getAttribute("name"), parseField(field));
        }
        for (Element component : listChildren(getSection("components"))) {
            componentsByName.put(component.getAttribute("name"), component);
        }
    }

    static FixDictionary parseResource(String name) {
        try (InputStream input = requireNonNull(DictionaryParser.class.getResourceAsStream(name), name)) {
            return new DictionaryParser(DocumentBuilderFactory.newDefaultInstance()
                            .newDocumentBuilder()
                            .parse(input)
                            .getDocumentElement())
                    .parseDictionary();
        } catch (IOException | ParserConfigurationException | SAXException e) {
            throw new IllegalStateException("cannot read the FIX dictionary " + name, e);
        }
    }

    private FixDictionary parseDictionary() {
        Map<Character, MessageDefinition> messages = new HashMap<>();
        for (Element message : listChildren(getSection("messages"))) {
            messages.put(
                    FixDictionary.encodeMsgType(message.getAttribute("msgtype")), new MessageBuilder().build(message));
        }
        return new FixDictionary(fieldsByName, messages);
    }

    private static FieldDefinition parseField(Element field) {
        String refusedText = field.getAttribute("refusedValues");
        boolean refusesOtherValues = refusedText.equals(ALL_OTHER_VALUES);
        List<String> refusedValues =
                refusedText.isEmpty() || refusesOtherValues ? List.of() : List.of(refusedText.split(" +"));
        return new FieldDefinition(
                Integer.parseInt(field.getAttribute("number")),
                field.getAttribute("name"),
                FieldType.parse(field.getAttribute("type")),
                listChildren(field).stream()
                        .map(value -> value.getAttribute("enum"))
                        .filter(value -> !refusedValues.contains(value))
                        .toList(),
                refusedValues,
                refusesOtherValues);
    }

    private Element getSection(String name) {
        return (Element) root.getElementsByTagName(name).item(0);
    }

    private static List<Element> listChildren(Element parent) {
        NodeList children = parent.getChildNodes();
        return IntStream.range(0, children.getLength())
                .mapToObj(children::item)
                .filter(Element.class::isInstance)
                .map(Element.class::cast)
                .toList();
    }

    /** Flattens the components and repeating groups of one message. */
    private final class MessageBuilder {
        private final List<FieldRule> rules = new ArrayList<>();
        private final IntArrayList requiredTags = new IntArrayList();

        MessageDefinition build(Element message) {
            addRules(getSection("header"), FieldUse.IMPLEMENTED, Section.HEADER, FieldRule.NO_GROUP);
            addRules(message, FieldUse.IMPLEMENTED, Section.BODY, FieldRule.NO_GROUP);
            addRules(getSection("trailer"), FieldUse.IMPLEMENTED, Section.TRAILER, FieldRule.NO_GROUP);
            return new MessageDefinition(rules, requiredTags.toIntArray(), message.hasAttribute("otherFields"));
        }

        private void addRules(Element parent, FieldUse parentUse, Section section, int groupTag) {
            for (Element child : listChildren(parent)) {
                String name = child.getAttribute("name");
                FieldUse use = Collections.max(List.of(parentUse, parseUse(child)));
                if (child.getTagName().equals("component")) {
                    addRules(requireNonNull(componentsByName.get(name), name), use, section, groupTag);
                    continue;
                }
                FieldDefinition field = requireNonNull(fieldsByName.get(name), name);
                boolean isGroup = child.getTagName().equals("group");
                rules.add(new FieldRule(field, use, section, groupTag, countRules(groupTag), isGroup));
                if (groupTag == FieldRule.NO_GROUP
                        && child.getAttribute("required").equals("Y")) {
                    requiredTags.addInt(field.tag());
                }
                if (isGroup) {
                    addRules(child, use, section, field.tag());
                }
            }
        }

        private int countRules(int groupTag) {
            return (int)
                    rules.stream().filter(rule -> rule.groupTag() == groupTag).count();
        }

        private static FieldUse parseUse(Element element) {
            return element.hasAttribute("use")
                    ? FieldUse.valueOf(element.getAttribute("use").toUpperCase(Locale.ROOT))
                    : FieldUse.IMPLEMENTED;
        }
    }
}
